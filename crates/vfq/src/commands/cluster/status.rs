//! The table of `vfq cluster status`.

use vfq_report::{Field, Grid};
use vfq_sim::cluster::{ClusterStatus, ProcessStatus};

pub fn format_status_table(status: &ClusterStatus) -> String {
    let rows = status.processes.iter().chain(&status.clients).map(|process| {
        let pid = process.pid.filter(|_| process.running).map_or(Field::text(""), Field::number);
        let details = Field::text(describe_process(process));
        vec![Field::text(&process.name), Field::text(&process.role), pid, details]
    });
    let column_names = ["name", "role", "pid", "details"].map(String::from).into();
    Grid { column_names, rows: rows.collect() }.format_table()
}

fn describe_process(process: &ProcessStatus) -> String {
    let owner_ids = &process.owner_ids;
    match (&process.node, &process.log_url, &process.host) {
        (Some(node), Some(url), _) => {
            format!("{:?}: {}", node.role, node.problem.as_ref().unwrap_or(url))
        }
        (_, _, Some(host)) if process.pid.is_none() => format!("assigned to {host}"),
        _ if !process.running => "stopped".to_owned(),
        _ if owner_ids.is_empty() => String::new(),
        _ if owner_ids.len() == 1 => format!("owner_id {}", owner_ids.start),
        _ => format!("owner_id {} to {}", owner_ids.start, owner_ids.end - 1),
    }
}
