//! The archive's part of `pagegate status`.

use std::time::Duration;

use humantime::{format_duration, format_rfc3339_millis};
use pagegate_store::ArchiveStatus;
use serde_json::{Value, json};

pub fn format_archive_json(status: &ArchiveStatus) -> Value {
    let point = status.newest_point.map(|summary| {
        json!({"id": summary.id.to_string(), "time": format_rfc3339_millis(summary.time).to_string()})
    });
    let restore = status.restore.as_ref().map(|restore| {
        let request = &restore.request;
        json!({"selection": request.selection, "point": request.point, "undo_point": restore.undo_point})
    });
    json!({
        "url": status.url,
        "newest_consistent_point": point,
        "problem": status.problem,
        "recent_damage_count": status.recent_damage_count,
        "restore": restore,
    })
}

pub fn format_archive_lines(status: &ArchiveStatus) -> Vec<String> {
    let Some(url) = &status.url else { return vec!["archive: none is configured".to_owned()] };
    let state = match status.newest_point {
        Some(summary) => {
            let age = Duration::from_secs(summary.time.elapsed().unwrap_or_default().as_secs());
            format!("the newest consistent point, {}, is {} old", summary.id, format_duration(age))
        }
        None if status.is_leader => "no consistent point is known".to_owned(),
        None => "no leader takes points".to_owned(),
    };
    let mut lines = vec![format!("archive {url}: {state}")];
    let restore = status.restore.as_ref().map(|restore| restore.describe());
    let problem = status.problem.as_ref().filter(|problem| Some(*problem) != restore.as_ref());
    lines.extend(problem.into_iter().chain(&restore).map(|text| format!("archive: {text}")));
    if status.recent_damage_count > 0 {
        lines.push(format!(
            "archive: {} layers or manifests were found damaged within a day; `pagegate history` \
             marks their points",
            status.recent_damage_count
        ));
    }
    lines
}
