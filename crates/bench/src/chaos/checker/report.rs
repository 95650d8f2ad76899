//! The promises, and the number of cases and violations of each in each binding.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use crate::chaos::history::{Call, Process};

/// The violations of one promise and binding that a report describes.
const MAX_EXAMPLE_COUNT: usize = 3;

macro_rules! define_promises {
    (hosts { $($name:ident: $description:literal,)* }
     operator { $($operator_name:ident: $operator_description:literal,)* }
     messages { $($message_name:ident: $message_description:literal,)* }) => {
        /// A promise that a client can observe.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Promise {
            $(#[doc = $description] $name,)*
            $(#[doc = $operator_description] $operator_name,)*
            $(#[doc = $message_description] $message_name,)*
        }

        impl Promise {
            /// The promises that the hosts' calls exercise.
            pub const ALL: &[Self] = &[$(Self::$name,)*];
            /// Those that need the operator of a local run.
            pub const OF_OPERATOR: &[Self] = &[$(Self::$operator_name,)*];
            /// Those that need the message load of a local run.
            pub const OF_MESSAGES: &[Self] = &[$(Self::$message_name,)*];

            fn iter_all() -> impl Iterator<Item = Self> {
                Self::ALL.iter().chain(Self::OF_OPERATOR).chain(Self::OF_MESSAGES).copied()
            }

            fn get_description(self) -> &'static str {
                match self {
                    $(Self::$name => $description,)*
                    $(Self::$operator_name => $operator_description,)*
                    $(Self::$message_name => $message_description,)*
                }
            }
        }
    };
}

define_promises! {
    hosts {
        Durability: "The next generation has every commit of a resolved ticket, barrier or close",
        CommitPrefix: "The next generation starts at a prefix of the previous one's commits",
        ExactContents: "Reads and exports equal a replay of that prefix, row for row",
        PrefetchedContents: "So do the reads of a generation that opened with prefetched pages",
        ReadOwnWrites: "A transaction sees its generation's latest commit",
        TicketSequence: "A ticket covers exactly the commits so far, for a read too",
        TicketOrder: "No ticket resolves after an earlier one of its generation failed",
        PermanentStop: "Every call after a stop fails",
        WaitersAnswered: "Every call and ticket gets an explicit result",
        SingleWriter: "A write that starts after a later generation opened never resolves",
        GenerationOrder: "Generations are unique, increase, and have the requested epoch",
        StaleEpoch: "An open fails as stale if and only if a higher epoch preceded it",
        JustifiedFence: "Only a later open, a delete or a restore fences a generation",
        ConfirmOwnership: "confirm_ownership fails once a later generation has opened",
        SurvivedOutcome: "get_outcome reports a recovered commit as survived",
        LostOutcome: "get_outcome reports any other commit as lost",
        RefusalLeavesNoTrace: "A refused or failed write is never visible",
        RollbackLeavesNoTrace: "A rolled-back write is never visible",
        ReportedViolation: "A write that violates a constraint is never reported as committed",
        NotAppliedOutcome: "get_outcome reports a rolled-back call as lost",
        QueueOrder: "Queued calls become durable in order, and the database's ticket covers them all",
        RequiredCall: "The failure of a required call stops the generation before the next call",
        SingleRun: "A body runs at most once",
        ConnectionSetting: "A call that changes a setting fails, and no other call sees that setting",
        BoundedBacklog: "The backlog stays within host_backlog_mib",
        LargeTransaction: "A transaction above database_backlog_mib is admitted if it fits the host",
        FreshExport: "An export has every commit that was durable before it",
        DurableExport: "The next generation has every commit that an export showed",
        FreshCatalog: "Open, list and status reflect every earlier create and durable commit",
        Delete: "After a delete, the next generation starts empty",
        AtomicImport: "An import is complete or absent, and present once it or an export has succeeded",
        ExpectedErrors: "No fault causes an SQL error, a contradiction or an internal error",
        Progress: "After the faults, every host and every database commits again",
    }
    operator {
        FreshCopy: "A read-only open has every commit that was durable before it",
        MonotonicCopy: "It loses no commit, and stops only at a delete or a restore",
        FreshPoint: "A point has every commit that was durable before it was requested",
        ConsistentPoint: "It has the tickets up to one instant, and no later commit, of all databases",
        Restore: "After a restore, the next generation starts at the point's state",
        UndoPoint: "The undo point has every durable commit of the owner that the restore fenced",
        IdleDatabase: "A database in the nodes' indexes keeps its state, its deletion and its epoch",
    }
    messages {
        DurableMessage: "A message whose ticket resolved survives in its sender",
        SingleDelivery: "Each message of a surviving commit arrives exactly once, and no other does",
        MessageOrder: "The messages between two rooms arrive in the order of their commits",
        LostMessage: "No handler ever sees a message of a commit that was lost",
        RolledBackMessage: "No handler ever sees a message of a call that was rolled back",
        MessagesAtPoint: "At a point, each received message was sent, and each other one is pending",
        RestoredMessages: "Rooms that are restored together still receive each message once, in order",
        DueRoom: "list_due names a room whose durable wake time has passed",
        DueSender: "It names a room whose message has been pending for 10 s",
        SettledListing: "After the faults, it names exactly the rooms with a wake time",
        DurableWakeTime: "The wake time is that of the last durable change, or of a later one",
    }
}

/// Every binding must exercise these promises. The others need a case in any one.
const PROMISES_OF_EVERY_BINDING: [Promise; 9] = [
    Promise::Durability,
    Promise::CommitPrefix,
    Promise::ExactContents,
    Promise::ReadOwnWrites,
    Promise::TicketSequence,
    Promise::PermanentStop,
    Promise::SingleWriter,
    Promise::SurvivedOutcome,
    Promise::RollbackLeavesNoTrace,
];

#[derive(Debug, Default)]
struct Tally {
    case_count: usize,
    violation_count: usize,
    examples: Vec<String>,
}

#[derive(Debug, Default)]
struct Column {
    resolved_ticket_count: usize,
    /// Has only the promises with a case.
    tallies: BTreeMap<Promise, Tally>,
}

/// The result of a check, by the name of the binding.
#[derive(Debug)]
pub struct Report(BTreeMap<Arc<str>, Column>);

impl Report {
    pub(super) fn new(processes: &[Process]) -> Self {
        let mut columns = BTreeMap::<_, Column>::new();
        for process in processes {
            columns.entry(process.binding.clone()).or_default().resolved_ticket_count +=
                process.calls.iter().filter(|call| call.is_durable()).count();
        }
        Self(columns)
    }

    pub(super) fn add_case(
        &mut self,
        promise: Promise,
        binding: &Arc<str>,
        holds: bool,
        describe: impl Fn() -> String,
    ) {
        let tally = self.0.entry(binding.clone()).or_default().tallies.entry(promise).or_default();
        tally.case_count += 1;
        tally.violation_count += usize::from(!holds);
        if !holds && tally.examples.len() < MAX_EXAMPLE_COUNT {
            tally.examples.push(describe());
        }
    }

    /// Adds a case about `call`. `context` is what the call is compared with.
    pub(super) fn check_call(
        &mut self,
        promise: Promise,
        holds: bool,
        call: &Call,
        context: fmt::Arguments<'_>,
    ) {
        self.add_case(promise, &call.binding, holds, || {
            let Call { location, database, request, resolution, .. } = call;
            let (response, ticket) = (call.get_response(), resolution.as_ref().map(|pair| &pair.1));
            format!("{location}: {request:?} on {database:?} returned {response:?}, ticket {ticket:?}; {context}")
        });
    }

    fn iter_tallies(&self, promise: Promise) -> impl Iterator<Item = &Tally> {
        self.0.values().filter_map(move |column| column.tallies.get(&promise))
    }

    fn count_violations(&self, promise: Promise) -> usize {
        self.iter_tallies(promise).map(|tally| tally.violation_count).sum()
    }

    pub fn list_violated(&self) -> Vec<Promise> {
        Promise::iter_all().filter(|promise| self.count_violations(*promise) > 0).collect()
    }

    pub fn list_unexercised_by_operator(&self) -> Vec<Promise> {
        self.list_without_case(Promise::OF_OPERATOR)
    }

    pub fn list_without_case(&self, promises: &[Promise]) -> Vec<Promise> {
        promises.iter().copied().filter(|it| self.iter_tallies(*it).next().is_none()).collect()
    }

    pub fn list_unexercised(&self) -> Vec<Promise> {
        let is_unexercised = |promise: &Promise| {
            let binding_count = self.iter_tallies(*promise).count();
            binding_count == 0
                || binding_count < self.0.len() && PROMISES_OF_EVERY_BINDING.contains(promise)
        };
        Promise::ALL.iter().copied().filter(is_unexercised).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.keys().try_for_each(|binding| write!(formatter, "{binding:>10}"))?;
        writeln!(formatter, " Violations  Promise")?;
        for column in self.0.values() {
            write!(formatter, "{:>10}", column.resolved_ticket_count)?;
        }
        writeln!(formatter, "{:13}(resolved tickets)", "")?;
        for promise in Promise::iter_all() {
            for column in self.0.values() {
                let case_count = column.tallies.get(&promise).map_or(0, |tally| tally.case_count);
                write!(formatter, "{case_count:>10}")?;
            }
            let (count, description) = (self.count_violations(promise), promise.get_description());
            writeln!(formatter, " {count:>10}  {promise:?}: {description}")?;
        }
        for (binding, column) in &self.0 {
            for (promise, Tally { violation_count, examples, .. }) in &column.tallies {
                if *violation_count > 0 {
                    writeln!(
                        formatter,
                        "\n{promise:?} is violated in {binding}, {violation_count} times:"
                    )?;
                }
                examples.iter().try_for_each(|example| writeln!(formatter, "  {example}"))?;
            }
        }
        Ok(())
    }
}
