//! `vfq demo`: starts a network, queries it, shows two lies and a forgery rejected, and cleans up.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, anyhow};
use tokio::time::timeout;
use vfq_client::{Answer, ErrorKind, ExclusionReason, QueryOptions, Session};
use vfq_core::ids::OwnerId;
use vfq_report::build_reports;
use vfq_sim::cluster::InProcessCluster;
use vfq_sim::demo::{
    DemoNetwork, FORGED_ROW_COUNT, FORGING_OWNER, LYING_OWNER, OFFLINE_OWNER, PERIOD_MS,
};
use vfq_sim::false_rows::FALSE_CODE;
use vfq_verify::answer::ReportedReason;

use crate::exit::CommandResult;
use crate::output::AnswerOutput;
use crate::process::{block_on, wait_for_shutdown_signal};

const COUNT_SQL: &str = "SELECT sex, COUNT(*) AS n FROM records GROUP BY sex ORDER BY sex";
const SUM_SQL: &str = "SELECT SUM(dispense_amount) AS total FROM records WHERE drug_code LIKE 'A%'";
const HISTOGRAM_SQL: &str = "SELECT FLOOR(age / 10) * 10 AS decade, COUNT(*) AS n FROM records \
    WHERE diagnosis_code LIKE 'E11%' GROUP BY decade ORDER BY decade";
/// All parties share this machine, so any owner can be slow.
const GRACE_PERIOD: Duration = Duration::from_secs(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const CERTIFICATION_TIMEOUT: Duration = Duration::from_secs(300);

pub fn run_demo() -> CommandResult {
    let settings = DemoNetwork::build_settings();
    print_heading(format!(
        "1. Start {} registry nodes, {} coordinators and {} owners of synthetic records",
        settings.registry_node_count, settings.coordinator_count, settings.owner_count
    ))?;
    block_on(async {
        let run_and_clean_up = async {
            let network = DemoNetwork::start().await?;
            let outcome = run_queries(&network).await;
            network.cluster.shutdown().await?;
            outcome?;
            let cluster = DemoNetwork::start_certifying().await?;
            let outcome = certify_answer(&cluster).await;
            cluster.shutdown().await?;
            outcome
        };
        // Dropping the network also deletes its files.
        tokio::select! {
            outcome = run_and_clean_up => outcome,
            _ = wait_for_shutdown_signal() => Err(anyhow!("interrupted").into()),
        }
    })?;
    Ok(writeln!(
        io::stdout(),
        "\nThe networks are stopped and their files are deleted. `vfq cluster up` starts one that \
         stays."
    )?)
}

async fn run_queries(network: &DemoNetwork) -> CommandResult {
    let session = network.cluster.connect_analyst(0).await?;
    let row_count: u64 = session.state().owners().map(|owner| owner.row_count()).sum();
    writeln!(
        io::stdout(),
        "The log holds signed roots over {row_count} rows. Owner {OFFLINE_OWNER} has gone \
         offline.\n"
    )?;

    print_heading(format!(
        "2. Owner {LYING_OWNER} signs results that give {FORGED_ROW_COUNT} of its rows the diagnosis {FALSE_CODE}"
    ))?;
    require_exclusion(
        &print_answer(&session, &build_false_code_sql()).await?,
        LYING_OWNER,
        ExclusionReason::CrossCheckFailed,
    )?;
    let state = session.sync().await?;
    let suspension = state.get_owner(LYING_OWNER).and_then(|record| record.suspensions.first());
    let log_index = suspension.context("the lying owner was not suspended")?.entry_index;
    writeln!(
        io::stdout(),
        "A contribution of that size needs a row proof, and the owner's committed rows contradict it.\n\
         The fraud proof at log index {log_index} has suspended the owner.\n"
    )?;

    print_heading("3. Verify a count, a sum and a histogram against those roots")?;
    for sql in [COUNT_SQL, SUM_SQL, HISTOGRAM_SQL] {
        print_answer(&session, sql).await?;
    }

    print_heading(format!(
        "4. Owner {FORGING_OWNER} inflates its contribution by {FORGED_ROW_COUNT} rows"
    ))?;
    network.start_forging();
    let answer = print_answer(&session, COUNT_SQL).await?;
    require_exclusion(
        &answer,
        FORGING_OWNER,
        ExclusionReason::Reported(ReportedReason::InvalidProof),
    )?;
    writeln!(
        io::stdout(),
        "The forged contribution counts more rows than the owner's logged root has, so it is rejected.\n"
    )?;

    print_heading("5. Ask again with --min-coverage 0.99")?;
    match session.query(COUNT_SQL, &QueryOptions { min_coverage: 0.99, ..Default::default() }).await
    {
        Err(error) if error.kind() == ErrorKind::Refused => {
            Ok(writeln!(io::stdout(), "{error}\n")?)
        }
        Err(error) => Err(error.into()),
        Ok(_) => Err(anyhow!("the query was answered below its coverage threshold").into()),
    }
}

async fn certify_answer(cluster: &InProcessCluster) -> CommandResult {
    print_heading(format!(
        "6. In a network with certifiers, owner {LYING_OWNER} gives only one row that diagnosis"
    ))?;
    let session = cluster.connect_analyst(0).await?;
    let committed = print_answer(&session, &build_false_code_sql()).await?;
    print_heading(format!(
        "7. Wait for Certified: every {} s, each owner must prove all of its results",
        PERIOD_MS / 1_000
    ))?;
    // No timeout suits every machine, so the wait lasts until only one owner is missing.
    let wait_for_others = async {
        loop {
            match session.finalize_answer(&committed, Some(POLL_TIMEOUT), None).await {
                Ok(answer) if answer.excluded().len() <= committed.excluded().len() + 1 => {
                    return Ok(answer);
                }
                Err(error)
                    if !matches!(error.kind(), ErrorKind::Refused | ErrorKind::Unavailable) =>
                {
                    return Err(error);
                }
                _ => {}
            }
        }
    };
    let certified = timeout(CERTIFICATION_TIMEOUT, wait_for_others).await;
    let certified = certified.context("the honest owners were not certified")??;
    AnswerOutput::default().print_reports(&build_reports(&certified, None))?;
    require_exclusion(&certified, LYING_OWNER, ReportedReason::Uncertified.into())?;
    Ok(writeln!(
        io::stdout(),
        "\nNo certificate exists for a result that is wrong by even one record."
    )?)
}

fn build_false_code_sql() -> String {
    format!("SELECT COUNT(*) AS n FROM records WHERE diagnosis_code = '{FALSE_CODE}'")
}

async fn print_answer(session: &Session, sql: &str) -> CommandResult<Answer> {
    writeln!(io::stdout(), "> {sql}")?;
    let answer = session
        .query(sql, &QueryOptions { grace_period: GRACE_PERIOD, ..Default::default() })
        .await?;
    AnswerOutput::default().print_reports(&build_reports(&answer, None))?;
    writeln!(io::stdout())?;
    Ok(answer)
}

fn require_exclusion(
    answer: &Answer,
    owner: OwnerId,
    reason: ExclusionReason,
) -> anyhow::Result<()> {
    let is_excluded =
        answer.excluded().iter().any(|other| (other.owner, other.reason) == (owner, reason));
    anyhow::ensure!(is_excluded, "owner {owner} was not excluded as {reason}");
    Ok(())
}

fn print_heading(text: impl std::fmt::Display) -> io::Result<()> {
    writeln!(io::stdout(), "== {text} ==")
}
