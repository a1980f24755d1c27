//! The admission rules for pins, and their expiry.

use vfq_core::ids::{OwnerId, PinId};
use vfq_core::state::{MAX_PIN_COUNT, MAX_PIN_DAYS, MAX_PIN_NAME_BYTES, Pin};

use crate::error::check_limit;
use crate::{Rejection, Replica};

impl Replica {
    /// Returns the pin `id`, unless it is unknown, expired or removed.
    pub fn require_pin(&self, id: PinId) -> Result<&Pin, Rejection> {
        self.catalog().get_pin(id).filter(|pin| !pin.is_removed).ok_or(Rejection::InactivePin(id))
    }

    pub(crate) fn create_pin(&mut self, name: &str, lifetime_ms: u64) -> Result<(), Rejection> {
        let catalog = self.state.catalog_mut();
        if name.len() > MAX_PIN_NAME_BYTES
            || !name.starts_with(|first: char| first.is_ascii_alphanumeric())
            || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
        {
            return Err(Rejection::InvalidPinName);
        } else if catalog.find_pin(name).is_some() {
            return Err(Rejection::PinNameInUse(name.to_owned()));
        }
        let active_count = catalog.list_pins().filter(|(_, pin)| !pin.is_removed).count();
        check_limit("the number of pins", active_count as u64 + 1, MAX_PIN_COUNT as u64)?;
        check_limit("the pin's lifetime in days", lifetime_ms.div_ceil(86_400_000), MAX_PIN_DAYS)?;
        let pin = Pin {
            name: name.to_owned(),
            expires_at_ms: catalog.clock_ms().saturating_add(lifetime_ms),
            seal: None,
            is_removed: false,
            dropped_owners: Default::default(),
        };
        catalog.set_pin(PinId(catalog.list_pins().count() as u32), pin);
        Ok(())
    }

    pub(crate) fn remove_pin(&mut self, id: PinId) -> Result<(), Rejection> {
        self.require_pin(id)?;
        self.state.remove_pin(id);
        Ok(())
    }

    pub(crate) fn drop_pin(&mut self, id: PinId, owner: OwnerId) -> Result<(), Rejection> {
        let mut pin = self.require_pin(id)?.clone();
        if !pin.dropped_owners.insert(owner) {
            return Err(Rejection::PinDropped { pin: id, owner });
        }
        self.state.catalog_mut().set_pin(id, pin);
        Ok(())
    }

    pub(crate) fn expire_pins(&mut self) {
        let catalog = self.catalog();
        let pins = catalog.list_pins();
        let pins =
            pins.filter(|(_, pin)| !pin.is_removed && pin.expires_at_ms <= catalog.clock_ms());
        Vec::from_iter(pins.map(|(id, _)| id)).into_iter().for_each(|id| self.state.remove_pin(id));
    }
}
