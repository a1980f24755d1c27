//! `vfq owner announce`.

use std::io::{self, Write};

use anyhow::{Context, ensure};
use rust_decimal::Decimal;
use vfq_core::schema::{
    Attribute, CodeSystem, MAX_MAGNITUDE, MAX_SCALE, PATIENT_KEY_NAME, ValueType,
};

use super::{PublishArguments, classify_error, describe_publication};
use crate::exit::{CommandResult, Failure};
use crate::output::print_diagnostic;

const DEFAULT_SCALE: u8 = 2;
const DEFAULT_CODE_LENGTH: u8 = 32;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub(super) publish: PublishArguments,
    /// The SQL column name: lowercase letters, digits and underscores
    name: String,
    /// The type of the values. The name patient_id needs none: it is always the patient key
    #[arg(long = "type", value_name = "TYPE")]
    type_name: Option<TypeName>,
    /// The least integer or decimal [default: the lowest possible]
    #[arg(long, allow_negative_numbers = true, value_parser = Decimal::from_str_exact)]
    min: Option<Decimal>,
    /// The greatest integer or decimal [default: the highest possible]
    #[arg(long, allow_negative_numbers = true, value_parser = Decimal::from_str_exact)]
    max: Option<Decimal>,
    /// The number of fractional digits of a decimal [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=i64::from(MAX_SCALE)))]
    scale: Option<u8>,
    /// The unit of measurement
    #[arg(long)]
    unit: Option<String>,
    /// The permitted values of a category, separated by commas [default: any text]
    #[arg(long, value_delimiter = ',')]
    values: Vec<String>,
    /// The spelling rules of a code [default: plain]
    #[arg(long)]
    code_system: Option<CodeSystemName>,
    /// The most characters of a code [default: 32]
    #[arg(long)]
    max_length: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum TypeName {
    Category,
    Code,
    Integer,
    Decimal,
    Date,
    Boolean,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum CodeSystemName {
    Plain,
    Icd10,
    Atc,
}

impl Arguments {
    pub async fn run(&self) -> CommandResult {
        let attribute = self.build_attribute().map_err(Failure::usage)?;
        attribute.validate().map_err(Failure::usage)?;
        let operation = self.publish.control_owner(async |client| {
            let (earlier_row_count, publication) =
                client.announce_attribute(attribute.clone()).await.map_err(classify_error)?;
            writeln!(
                io::stdout(),
                "announced {attribute}; {}",
                describe_publication(&publication)
            )?;
            if self.name == PATIENT_KEY_NAME && earlier_row_count > 0 {
                print_diagnostic(format_args!(
                    "note: the {earlier_row_count} rows that were loaded before the announcement have \
                     no key. To add it, run `vfq owner clear` and load all files again"
                ));
            }
            Ok(())
        });
        operation.await
    }

    /// As an ordinary attribute, `patient_id` would let analysts list each person's history.
    fn build_attribute(&self) -> anyhow::Result<Attribute> {
        if self.name == PATIENT_KEY_NAME {
            if self.type_name.is_some() {
                print_diagnostic(format_args!(
                    "note: {PATIENT_KEY_NAME} is the patient key, which accepts any identifier, so \
                     --type and its options do not apply"
                ));
            }
            return Ok(Attribute::new(PATIENT_KEY_NAME, ValueType::PatientKey));
        }
        let type_name = self.type_name.context("--type is required, except for patient_id")?;
        self.check_options(type_name)?;
        let (name, unit) = (self.name.clone(), self.unit.clone().unwrap_or_default());
        Ok(Attribute { name, unit, value_type: self.build_value_type(type_name)? })
    }

    /// Definitions are immutable, so an option that would be ignored is an error.
    fn check_options(&self, type_name: TypeName) -> anyhow::Result<()> {
        let is_numeric = matches!(type_name, TypeName::Integer | TypeName::Decimal);
        for (option, is_present, is_applicable) in [
            ("--min", self.min.is_some(), is_numeric),
            ("--max", self.max.is_some(), is_numeric),
            ("--scale", self.scale > Some(0), type_name == TypeName::Decimal),
            ("--values", !self.values.is_empty(), type_name == TypeName::Category),
            ("--code-system", self.code_system.is_some(), type_name == TypeName::Code),
            ("--max-length", self.max_length.is_some(), type_name == TypeName::Code),
        ] {
            ensure!(is_applicable || !is_present, "{option} does not apply to this --type");
        }
        Ok(())
    }

    fn build_value_type(&self, type_name: TypeName) -> anyhow::Result<ValueType> {
        Ok(match type_name {
            TypeName::Category => {
                let mut values: Vec<_> =
                    self.values.iter().map(|value| value.trim().into()).collect();
                values.sort();
                values.dedup();
                ValueType::Category { values: (!values.is_empty()).then(|| values.into()) }
            }
            TypeName::Code => ValueType::Code {
                system: match self.code_system {
                    None | Some(CodeSystemName::Plain) => CodeSystem::Plain,
                    Some(CodeSystemName::Icd10) => CodeSystem::Icd10,
                    Some(CodeSystemName::Atc) => CodeSystem::Atc,
                },
                max_length: self.max_length.unwrap_or(DEFAULT_CODE_LENGTH),
            },
            TypeName::Integer => {
                let (min, max) = self.scale_bounds(0)?;
                ValueType::Integer { min, max }
            }
            TypeName::Decimal => {
                let scale = self.scale.unwrap_or(DEFAULT_SCALE);
                let (min, max) = self.scale_bounds(scale)?;
                ValueType::Decimal { min, max, scale }
            }
            TypeName::Date => ValueType::Date,
            TypeName::Boolean => ValueType::Boolean,
        })
    }

    /// Returns `--min` and `--max` multiplied by `10^scale`.
    fn scale_bounds(&self, scale: u8) -> anyhow::Result<(i64, i64)> {
        let scale_bound = |bound: Decimal| {
            ensure!(
                bound.normalize().scale() <= scale.into(),
                "{bound} has more than {scale} fractional digits"
            );
            let scaled = bound.checked_mul(10_i64.pow(scale.into()).into());
            scaled
                .and_then(|scaled| scaled.try_into().ok())
                .with_context(|| format!("{bound} is out of range"))
        };
        Ok((
            self.min.map_or(Ok(-MAX_MAGNITUDE), scale_bound)?,
            self.max.map_or(Ok(MAX_MAGNITUDE), scale_bound)?,
        ))
    }
}
