//! `vfq owner loads`.

use std::io::{self, Write};

use vfq_owner::LoadDescription;

use super::{ConfigArgument, classify_error};
use crate::exit::CommandResult;
use crate::output::escape_for_terminal;

pub async fn print_loads(config: ConfigArgument) -> CommandResult {
    let loads = config.connect_to_owner().await?.list_loads(0).await.map_err(classify_error)?;
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(["first_row", "row_count", "file"])?;
    for LoadDescription { stored, name, .. } in loads {
        let row_count = stored.rows.end - stored.rows.start;
        writer.serialize((stored.rows.start, row_count, escape_for_terminal(&name)))?;
    }
    Ok(io::stdout().write_all(&writer.into_inner()?)?)
}
