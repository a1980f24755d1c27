//! Options that apply to one attribute, and their tables in a mapping.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::OptionError;

/// An option for one attribute. Parses from `ATTRIBUTE=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Setting<T> {
    /// The attribute's name, in any case.
    pub attribute: String,
    /// The option's value.
    pub value: T,
}

/// An entry of a value map. Parses from `TEXT=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Replacement {
    /// The whole field, without surrounding spaces.
    pub text: String,
    /// The value, with a decimal point or as `YYYY-MM-DD`.
    pub value: String,
}

/// Returns the values of those `settings` that apply to `attribute`.
pub(crate) fn select_settings<'a, T>(
    settings: &'a [Setting<T>],
    attribute: &str,
) -> impl Iterator<Item = &'a T> {
    let settings = settings.iter().filter(|entry| entry.attribute.eq_ignore_ascii_case(attribute));
    settings.map(|setting| &setting.value)
}

impl<T: FromStr<Err: std::error::Error + Send + Sync + 'static>> FromStr for Setting<T> {
    type Err = Box<dyn std::error::Error + Send + Sync>;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (attribute, value) = (text.split_once('='))
            .map(|(attribute, value)| (attribute.trim(), value.trim()))
            .filter(|(attribute, value)| !attribute.is_empty() && !value.is_empty())
            .ok_or(OptionError { expected: "an attribute and a value, separated by =" })?;
        Ok(Self { attribute: attribute.into(), value: value.parse()? })
    }
}

impl FromStr for Replacement {
    type Err = OptionError;

    fn from_str(text: &str) -> Result<Self, OptionError> {
        (text.rsplit_once('='))
            .map(|(text, value)| Self { text: text.into(), value: value.into() })
            .ok_or(OptionError { expected: "ATTRIBUTE=TEXT=VALUE" })
    }
}

impl From<(String, String)> for Replacement {
    fn from((text, value): (String, String)) -> Self {
        Self { text, value }
    }
}

pub(super) fn override_settings<T>(
    mut defaults: Vec<Setting<T>>,
    own: Vec<Setting<T>>,
) -> Vec<Setting<T>> {
    defaults.retain(|default| select_settings(&own, &default.attribute).next().is_none());
    defaults.extend(own);
    defaults
}

pub(super) fn serialize_settings<S: Serializer, T: Serialize>(
    settings: &[Setting<T>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(settings.iter().map(|setting| (&setting.attribute, &setting.value)))
}

pub(super) fn serialize_nulls<S: Serializer>(
    settings: &[Setting<String>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    group_settings::<_, _, BTreeSet<_>>(settings, |text| text).serialize(serializer)
}

pub(super) fn serialize_values<S: Serializer>(
    settings: &[Setting<Replacement>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    group_settings::<_, _, BTreeMap<_, _>>(settings, |entry| (&entry.text, entry.value.clone()))
        .serialize(serializer)
}

/// Collects the converted values of each attribute.
fn group_settings<'a, T, U, Group: FromIterator<U>>(
    settings: &'a [Setting<T>],
    convert: impl Fn(&'a T) -> U,
) -> BTreeMap<&'a str, Group> {
    let names = BTreeSet::from_iter(settings.iter().map(|setting| setting.attribute.as_str()));
    let collect_group = |name| (name, select_settings(settings, name).map(&convert).collect());
    names.into_iter().map(collect_group).collect()
}

pub(super) fn deserialize_settings<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<Setting<T>>, D::Error> {
    let values = BTreeMap::<String, T>::deserialize(deserializer)?;
    Ok(values.into_iter().map(|(attribute, value)| Setting { attribute, value }).collect())
}

pub(super) fn deserialize_groups<'de, D, Group, T>(
    deserializer: D,
) -> Result<Vec<Setting<T>>, D::Error>
where
    D: Deserializer<'de>,
    Group: Deserialize<'de> + IntoIterator<Item: Into<T>>,
{
    let groups = deserialize_settings::<D, Group>(deserializer)?.into_iter();
    let settings = groups.flat_map(|Setting { attribute, value: group }| {
        group
            .into_iter()
            .map(move |item| Setting { attribute: attribute.clone(), value: item.into() })
    });
    Ok(settings.collect())
}

/// Accepts a single item in place of a list.
pub(super) fn deserialize_list<'de, D, T>(deserializer: D) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    let items = match toml::Value::deserialize(deserializer)? {
        list @ toml::Value::Array(_) => list,
        item => toml::Value::Array(vec![item]),
    };
    items.try_into().map_err(serde::de::Error::custom)
}
