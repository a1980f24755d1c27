//! What the servers share: the monitoring endpoints, served until a shutdown signal.

mod probes;

use std::convert::Infallible;
use std::future::{pending, ready};
use std::time::Duration;

use anyhow::Context;
use metrics::{describe_counter, describe_gauge, gauge};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tokio::net::TcpListener;
use vfq_http::{Response, StatusCode, build_message_response, build_response, serve_http};

use self::probes::Probe;
use crate::exit::CommandResult;
use crate::process::wait_for_shutdown_signal;

const METRICS_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";
const BUCKET_BOUNDS_SECONDS: [f64; 11] =
    [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];
/// The interval at which samples are added to buckets, which bounds their memory without scrapes.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Serves `/metrics`, `/healthz` and `/readyz`, if the server's configuration has an address.
pub struct Monitoring(Option<(std::net::TcpListener, PrometheusHandle)>);

impl Monitoring {
    /// Binds `address` and starts to record metrics. Call it once, before the server starts.
    pub async fn bind(address: Option<&str>) -> CommandResult<Self> {
        let Some(address) = address else { return Ok(Self(None)) };
        let listener = (TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen on metrics_listen_address {address}"))?;
        tracing::info!(address = %listener.local_addr()?, "serving metrics");
        let builder = PrometheusBuilder::new().set_buckets(&BUCKET_BOUNDS_SECONDS)?;
        Ok(Self(Some((listener.into_std()?, builder.install_recorder()?))))
    }

    /// Reports on `server` until SIGINT or SIGTERM.
    pub async fn serve_until_signal(&self, server: &impl Probe) -> CommandResult {
        tokio::select! {
            // The signal handler is installed before the first request is answered.
            biased;
            result = wait_for_shutdown_signal() => result?,
            result = self.serve_endpoints(server) => match result? {},
        }
        tracing::info!("shutting down");
        Ok(())
    }

    /// [`Self::serve_until_signal`] that returns `true` if `new_epoch` ends first. The caller then
    /// restarts the server, so that nothing it has derived from the abandoned history remains.
    pub async fn serve_until_new_epoch(
        &self,
        server: &impl Probe,
        new_epoch: impl Future<Output = ()>,
    ) -> CommandResult<bool> {
        tokio::select! {
            biased;
            result = self.serve_until_signal(server) => result.map(|()| false),
            () = new_epoch => {
                tracing::warn!("restarting, because the steward has started a new epoch");
                Ok(true)
            }
        }
    }

    async fn serve_endpoints(&self, server: &impl Probe) -> std::io::Result<Infallible> {
        let Some((listener, metrics)) = &self.0 else { return pending().await };
        let listener = TcpListener::from_std(listener.try_clone()?)?;
        server.describe_metrics();
        metrics_process::Collector::default().describe();
        describe_counter!(vfq_panic::PANIC_COUNTER, "The requests that a bug has failed, by work.");
        describe_gauge!("vfq_build_info", "The version of the program.");
        gauge!("vfq_build_info", "version" => env!("CARGO_PKG_VERSION")).set(1);
        let upkeep = async {
            loop {
                tokio::time::sleep(UPKEEP_INTERVAL).await;
                metrics.run_upkeep();
            }
        };
        let requests = serve_http(listener, |path| ready(answer_request(&path, server, metrics)));
        tokio::select! {
            never = requests => Ok(never),
            never = upkeep => Ok(never),
        }
    }
}

fn answer_request(path: &str, server: &impl Probe, metrics: &PrometheusHandle) -> Response {
    match (path, server.check_readiness()) {
        ("/healthz", _) | ("/readyz", Ok(())) => build_message_response(StatusCode::OK, "ok"),
        ("/readyz", Err(reason)) => build_message_response(StatusCode::SERVICE_UNAVAILABLE, reason),
        ("/metrics", readiness) => {
            let ready = ("vfq_ready", "Whether /readyz succeeds.", readiness.is_ok().into());
            for (name, description, value) in server.read_gauges().into_iter().chain([ready]) {
                describe_gauge!(name, description);
                gauge!(name).set(value);
            }
            metrics_process::Collector::default().collect();
            build_response(METRICS_TYPE, metrics.render())
        }
        _ => build_message_response(
            StatusCode::NOT_FOUND,
            "the path must be /metrics, /healthz or /readyz",
        ),
    }
}
