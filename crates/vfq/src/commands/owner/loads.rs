//! `vfq owner loads`.

use std::io::{self, Write};

use super::{ConfigArgument, classify_error};
use crate::exit::CommandResult;
use crate::output::escape_for_terminal;

pub async fn print_loads(config: ConfigArgument) -> CommandResult {
    let mut client = config.connect_to_owner().await?;
    let empty_loads = client.list_empty_loads().await.map_err(classify_error)?.into_iter();
    let mut loads =
        Vec::from_iter(empty_loads.map(|load| (load.row_index..load.row_index, load.name)));
    let stored_loads = client.list_loads(0).await.map_err(classify_error)?;
    loads.extend(stored_loads.into_iter().map(|load| (load.stored.rows, load.name)));
    // The sort is stable, so an empty load precedes the load that starts at the same row.
    loads.sort_by_key(|(rows, _)| rows.start);
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(["first_row", "row_count", "file"])?;
    for (rows, name) in loads {
        writer.serialize((rows.start, rows.end - rows.start, escape_for_terminal(&name)))?;
    }
    Ok(io::stdout().write_all(&writer.into_inner()?)?)
}
