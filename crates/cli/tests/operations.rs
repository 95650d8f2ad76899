//! Monitoring and maintenance of real storage processes.

mod support;

mod operations {
    mod certificates;
    mod http;
    mod idle_databases;
    mod load;
    mod monitoring;
    mod reports;
    mod restarts;
    mod slow_calls;
}
