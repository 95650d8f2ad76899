//! A titled Markdown table whose columns also align as plain text.

use std::fmt;

pub struct Table {
    pub title: &'static str,
    /// How the figures were counted.
    pub note: String,
    pub header: Vec<&'static str>,
    /// Missing cells at the end of a row are empty.
    pub rows: Vec<Vec<String>>,
}

/// Returns at least three significant digits, up to three decimals, and `-` for 0 / 0.
pub fn format_number(value: f64) -> String {
    match value.abs() {
        magnitude if !magnitude.is_finite() => "-".to_owned(),
        magnitude if magnitude >= 100.0 || magnitude.fract() == 0.0 => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        1.0.. => format!("{value:.2}"),
        _ => format!("{value:.3}"),
    }
}

pub fn build_row(labels: &[&str], values: impl IntoIterator<Item = f64>) -> Vec<String> {
    labels
        .iter()
        .map(|label| label.to_string())
        .chain(values.into_iter().map(format_number))
        .collect()
}

/// A table without rows is omitted.
impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.rows.is_empty() {
            return Ok(());
        }
        writeln!(formatter, "### {}\n\n{}\n", self.title, self.note)?;
        let measure_column = |(index, name): (usize, &&str)| {
            let cells = self.rows.iter().filter_map(|row| row.get(index));
            cells.map(String::len).fold(name.len().max(3), usize::max)
        };
        let widths: Vec<_> = self.header.iter().enumerate().map(measure_column).collect();
        let header = build_row(&self.header, []);
        let separator = widths.iter().map(|width| "-".repeat(*width)).collect();
        for row in [&header, &separator].into_iter().chain(&self.rows) {
            for (index, width) in widths.iter().enumerate() {
                write!(formatter, "| {:width$} ", row.get(index).map_or("", String::as_str))?;
            }
            writeln!(formatter, "|")?;
        }
        writeln!(formatter)
    }
}
