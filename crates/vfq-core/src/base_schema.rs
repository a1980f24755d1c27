//! The attributes that every owner holds from the start.

use crate::ids::AttributeId;
use crate::schema::{Attribute, CodeSystem, ValueType};

/// The date of the encounter or dispensing.
pub const SERVICE_DATE: AttributeId = AttributeId(0);
/// An ICD-10 code such as `E11.9`.
pub const DIAGNOSIS_CODE: AttributeId = AttributeId(1);
/// An ATC code such as `A10BA02`.
pub const DRUG_CODE: AttributeId = AttributeId(2);
/// An amount with two fractional digits, negative for a reversal.
pub const DISPENSE_AMOUNT: AttributeId = AttributeId(3);
/// The days that a dispensing covers.
pub const DAYS_SUPPLY: AttributeId = AttributeId(4);
/// The patient's age in years.
pub const AGE: AttributeId = AttributeId(5);
/// The patient's sex.
pub const SEX: AttributeId = AttributeId(6);
/// Where care was given.
pub const CARE_SETTING: AttributeId = AttributeId(7);
/// Who paid.
pub const PAYER: AttributeId = AttributeId(8);
/// The number of base attributes.
pub const BASE_ATTRIBUTE_COUNT: usize = 9;

/// The values of `sex`, ascending.
pub const SEXES: [&str; 3] = ["F", "M", "U"];
/// The values of `care_setting`, ascending.
pub const CARE_SETTINGS: [&str; 5] =
    ["emergency", "inpatient", "outpatient", "pharmacy", "telehealth"];
/// The values of `payer`, ascending.
pub const PAYERS: [&str; 5] = ["commercial", "medicaid", "medicare", "other", "self_pay"];

/// Returns the base attributes in the order of their identifiers.
pub fn build_base_schema() -> Vec<Attribute> {
    let build_category = |values: &[&str]| ValueType::Category {
        values: Some(values.iter().map(|&value| value.into()).collect()),
    };
    let definitions: [_; BASE_ATTRIBUTE_COUNT] = [
        ("service_date", "", ValueType::Date),
        ("diagnosis_code", "", ValueType::Code { system: CodeSystem::Icd10, max_length: 8 }),
        ("drug_code", "", ValueType::Code { system: CodeSystem::Atc, max_length: 8 }),
        (
            "dispense_amount",
            "",
            ValueType::Decimal { min: -100_000_000, max: 100_000_000, scale: 2 },
        ),
        ("days_supply", "days", ValueType::Integer { min: -9_999, max: 9_999 }),
        ("age", "years", ValueType::Integer { min: 0, max: 110 }),
        ("sex", "", build_category(&SEXES)),
        ("care_setting", "", build_category(&CARE_SETTINGS)),
        ("payer", "", build_category(&PAYERS)),
    ];
    definitions
        .map(|(name, unit, value_type)| Attribute {
            name: name.into(),
            unit: unit.into(),
            value_type,
        })
        .into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schema::find_attribute;

    #[test]
    fn identifiers_match_valid_definitions() {
        let schema = build_base_schema();
        assert_eq!(schema.iter().try_for_each(Attribute::validate), Ok(()));
        for (name, id) in [("service_date", SERVICE_DATE), ("age", AGE), ("payer", PAYER)] {
            assert_eq!(find_attribute(&schema, name), Some(id));
        }
    }
}
