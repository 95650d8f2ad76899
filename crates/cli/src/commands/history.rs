//! `history` and `history create-point`.

use std::fmt::Write;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use humantime::{format_rfc3339_millis, parse_duration};
use indicatif::HumanBytes;
use pagegate_archive::{Archive, ArchiveUrl, DatabaseState, ListedPoint};
use pagegate_protocol::DatabaseName;
use serde_json::{Value, json};

use super::output::{print_diagnostic, print_line, print_text};
use crate::admin::AdminClient;
use crate::archive::open_archive;

#[derive(Args)]
pub struct HistoryArguments {
    /// Also show the state of this database at each point
    name: Option<DatabaseName>,
    #[arg(long)]
    json: bool,
    /// List this archive, without a running cluster: s3://BUCKET/PREFIX or a directory
    #[arg(long, value_name = "URL")]
    from: Option<ArchiveUrl>,
    #[command(subcommand)]
    command: Option<HistoryCommand>,
}

#[derive(Subcommand)]
enum HistoryCommand {
    /// Take a consistent point now, and print its identifier once it is complete
    CreatePoint {
        /// Fail if no consistent point is complete within this time
        #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_duration)]
        timeout: Duration,
    },
}

pub async fn run_history(config_path: Result<&Path>, arguments: HistoryArguments) -> Result<()> {
    if let Some(HistoryCommand::CreatePoint { timeout }) = arguments.command {
        ensure!(
            arguments.name.is_none() && arguments.from.is_none() && !arguments.json,
            "create-point archives every database of the configured cluster, and takes no NAME, \
             --from or --json"
        );
        return print_line(AdminClient::from_file(config_path?)?.create_point(timeout).await?);
    }
    let own_config_path = config_path.as_ref().ok().copied().filter(|_| arguments.from.is_none());
    let archive = match &arguments.from {
        Some(url) => Archive::discover(url).await?,
        None => {
            let (_, status) = AdminClient::from_file(config_path?)?.get_archive_status().await?;
            if let Some(problem) = &status.problem {
                print_diagnostic(format_args!("warning: {problem}"));
            }
            open_archive(&status)?
        }
    };
    let points = archive.list_points().await?;
    let damaged = archive.find_damaged_points(&points).await?;
    let states = match &arguments.name {
        Some(name) => {
            let namespace = super::past::find_namespace(own_config_path, &archive).await?;
            let id = name.to_id().to_namespace(namespace);
            let states = archive.read_history(&points, id).await;
            states.with_context(|| format!("cannot read the history of {:?}", name.as_str()))?
        }
        None => Vec::new(),
    };
    match arguments.json {
        true => print_line(format_json(&archive, &points, &damaged, &states)),
        false => print_text(format_text(&points, &damaged, &states)),
    }
}

/// Returns the end of the gap that follows the point at `index`, if one does.
fn find_gap_end(points: &[ListedPoint], index: usize) -> Option<SystemTime> {
    let end = points.get(index + 1).map_or_else(SystemTime::now, |next| next.summary.time);
    points[index].is_outdated_at(end).then_some(end)
}

fn format_json(
    archive: &Archive,
    points: &[ListedPoint],
    damaged: &[bool],
    states: &[DatabaseState],
) -> Value {
    let format_time = |time| format_rfc3339_millis(time).to_string();
    let (mut entries, mut gaps) = (Vec::new(), Vec::new());
    for (index, ListedPoint { summary, .. }) in points.iter().enumerate() {
        let mut entry = json!({
            "id": summary.id.to_string(),
            "time": format_time(summary.time),
            "tier": summary.tier.get_name(),
            "consistent": summary.is_consistent && !damaged[index],
            "damaged": damaged[index],
        });
        if let Some(state) = states.get(index) {
            entry["database"] = match state {
                DatabaseState::Unknown => Value::Null,
                DatabaseState::Absent => json!({"exists": false}),
                DatabaseState::Present { file_size, commit_sequence } => {
                    json!({"exists": true, "file_size": file_size, "commit_sequence": commit_sequence})
                }
            };
        }
        entries.push(entry);
        let describe_gap = |end| json!({"from": format_time(summary.time), "to": format_time(end)});
        gaps.extend(find_gap_end(points, index).map(describe_gap));
    }
    let (url, cluster_id) = (archive.get_url(), archive.get_cluster_id());
    json!({"url": url, "cluster_id": cluster_id, "points": entries, "gaps": gaps})
}

fn format_text(points: &[ListedPoint], damaged: &[bool], states: &[DatabaseState]) -> String {
    let width = points.last().map_or(0, |newest| newest.summary.id.to_string().len());
    let mut text = String::new();
    for (index, ListedPoint { summary, .. }) in points.iter().enumerate() {
        let (id, time) = (summary.id.to_string(), format_rfc3339_millis(summary.time));
        let consistency = match (damaged[index], summary.is_consistent) {
            (true, _) => "damaged",
            (false, true) => "consistent",
            (false, false) => "not consistent",
        };
        let state = match states.get(index) {
            None => String::new(),
            Some(DatabaseState::Unknown) => "  (gap: not archived)".to_owned(),
            Some(DatabaseState::Absent) => "  (did not exist)".to_owned(),
            Some(DatabaseState::Present { file_size, commit_sequence }) => {
                format!("  ({}, {commit_sequence} commits)", HumanBytes(*file_size))
            }
        };
        let tier = summary.tier.get_name();
        _ = writeln!(text, "{id:width$}  {time}  {tier:6}  {consistency}{state}");
        if let Some(end) = find_gap_end(points, index) {
            _ = writeln!(text, "gap: no point from {time} to {}", format_rfc3339_millis(end));
        }
    }
    text
}
