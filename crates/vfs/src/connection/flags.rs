//! Restores the boolean pragmas that a failed script has changed. A migration turns a check off at
//! its start, and never reaches the statement that turns it on again.

/// Each flag, and its value on a new connection of the library.
const FLAGS: [(&str, &str); 9] = [
    ("case_sensitive_like", "OFF"),
    ("foreign_keys", "ON"),
    ("ignore_check_constraints", "OFF"),
    ("legacy_alter_table", "OFF"),
    ("query_only", "OFF"),
    ("recursive_triggers", "OFF"),
    ("reverse_unordered_selects", "OFF"),
    ("trusted_schema", "ON"),
    ("writable_schema", "OFF"),
];

/// The values that pragmas have assigned, by index into `FLAGS`.
#[derive(Default)]
pub(super) struct FlagLog {
    kept: [Option<String>; FLAGS.len()],
    /// The assignments of the current call.
    pending: Vec<(usize, String)>,
}

impl FlagLog {
    pub fn record_assignment(&mut self, name: &[u8], value: &[u8]) {
        let index = FLAGS.iter().position(|(flag, _)| name.eq_ignore_ascii_case(flag.as_bytes()));
        self.pending
            .extend(index.map(|index| (index, String::from_utf8_lossy(value).into_owned())));
    }

    pub fn keep_assignments(&mut self) {
        for (index, value) in self.pending.drain(..) {
            self.kept[index] = Some(value);
        }
    }

    /// Forgets the current call's assignments, and returns the names and values that undo them.
    pub fn undo_assignments(&mut self) -> Vec<(&'static str, String)> {
        let get_previous = |(index, _): (usize, String)| {
            let (name, default) = FLAGS[index];
            (name, self.kept[index].as_deref().unwrap_or(default).to_owned())
        };
        self.pending.drain(..).map(get_previous).collect()
    }
}
