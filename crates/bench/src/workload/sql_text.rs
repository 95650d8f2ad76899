//! Lexical checks of one SQL statement.
//!
//! SQLite's authorizer does not report the functions in a column default or a trigger body, and it
//! does report the internal statements of `VACUUM` and FTS5. The format's rules are therefore
//! checked on tokens.

use anyhow::{Result, bail, ensure};

const FORBIDDEN_STATEMENTS: [&str; 9] =
    ["begin", "commit", "end", "rollback", "savepoint", "release", "pragma", "attach", "detach"];
const NONDETERMINISTIC_FUNCTIONS: [&str; 6] =
    ["random", "randomblob", "changes", "total_changes", "last_insert_rowid", "load_extension"];
const CLOCK_KEYWORDS: [&str; 3] = ["current_time", "current_date", "current_timestamp"];
const TIME_FUNCTIONS: [&str; 7] =
    ["date", "time", "datetime", "julianday", "unixepoch", "strftime", "timediff"];
/// Arguments that make a time function depend on the clock or the time zone.
const CLOCK_ARGUMENTS: [&str; 3] = ["now", "localtime", "utc"];

#[derive(PartialEq)]
enum Token<'a> {
    /// A keyword, number or identifier, in lower case and without quotes.
    Word(String),
    Text(&'a str),
    /// A parameter with its prefix character.
    Parameter(&'a str),
    Symbol(char),
}

fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || matches!(character, '_' | '$') || !character.is_ascii()
}

fn split_tokens(mut sql: &str) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    while let Some(first) = sql.chars().next() {
        let tail = &sql[first.len_utf8()..];
        let split_at_end = |end: &str| tail.split_once(end).unwrap_or((tail, ""));
        let after_word = tail.trim_start_matches(is_word_character);
        let word = &sql[..sql.len() - after_word.len()];
        let (token, remainder) = match first {
            '-' if tail.starts_with('-') => (None, split_at_end("\n").1),
            '/' if tail.starts_with('*') => {
                (None, tail[1..].split_once("*/").unwrap_or(("", "")).1)
            }
            '\'' => {
                let (text, remainder) = split_at_end("'");
                (Some(Token::Text(text)), remainder)
            }
            '"' | '`' | '[' => {
                let (name, remainder) = split_at_end(if first == '[' { "]" } else { &sql[..1] });
                (Some(Token::Word(name.to_ascii_lowercase())), remainder)
            }
            ':' | '?' | '@' | '$' => (Some(Token::Parameter(word)), after_word),
            _ if first.is_ascii_whitespace() => (None, tail),
            _ if is_word_character(first) => {
                (Some(Token::Word(word.to_ascii_lowercase())), after_word)
            }
            _ => (Some(Token::Symbol(first)), tail),
        };
        tokens.extend(token);
        sql = remainder;
    }
    tokens
}

/// Rejects what the format forbids. Returns the parameter names in the order of SQLite's indexes.
pub fn check_statement(sql: &str) -> Result<Vec<&str>> {
    let tokens = split_tokens(sql);
    let get_word = |index: usize| match tokens.get(index) {
        Some(Token::Word(word)) => word.as_str(),
        _ => "",
    };
    let keyword = get_word(0);
    ensure!(!keyword.is_empty(), "the statement must start with a keyword");
    ensure!(!FORBIDDEN_STATEMENTS.contains(&keyword), "{} is not allowed", keyword.to_uppercase());
    ensure!(
        keyword != "create" || !matches!(get_word(1), "temp" | "temporary"),
        "temporary objects are not allowed"
    );
    let mut parameters = Vec::new();
    for (index, token) in tokens.iter().enumerate() {
        match token {
            Token::Word(word) => check_word(keyword, word, &tokens[index + 1..])?,
            Token::Parameter(parameter) => {
                let Some(name) = parameter.strip_prefix(':') else {
                    bail!("parameter {parameter} must be written :name");
                };
                if !parameters.contains(&name) {
                    parameters.push(name);
                }
            }
            Token::Text(_) | Token::Symbol(_) => {}
        }
    }
    Ok(parameters)
}

pub fn is_vacuum(sql: &str) -> bool {
    matches!(split_tokens(sql).first(), Some(Token::Word(word)) if word == "vacuum")
}

fn check_word(keyword: &str, word: &str, following: &[Token]) -> Result<()> {
    ensure!(keyword != "vacuum" || word != "into", "VACUUM INTO is not allowed");
    ensure!(!CLOCK_KEYWORDS.contains(&word), "{word} depends on the clock");
    match following.first() {
        Some(Token::Symbol('.')) => {
            ensure!(keyword != "create" || word != "temp", "temporary objects are not allowed")
        }
        Some(Token::Symbol('(')) => {
            ensure!(
                !NONDETERMINISTIC_FUNCTIONS.contains(&word),
                "{word}() depends on more than the database contents and the parameters"
            );
            ensure!(
                !TIME_FUNCTIONS.contains(&word) || !reads_clock(word, &following[1..]),
                "this call of {word}() depends on the clock"
            );
        }
        _ => {}
    }
    Ok(())
}

/// `arguments` starts after the opening parenthesis. An omitted time value means `'now'`.
fn reads_clock(function: &str, arguments: &[Token]) -> bool {
    let (mut depth, mut comma_count) = (0, 0);
    for (index, token) in arguments.iter().enumerate() {
        match token {
            Token::Symbol('(') => depth += 1,
            Token::Symbol(')') if depth == 0 => {
                return index == 0 || (function == "strftime" && comma_count == 0);
            }
            Token::Symbol(')') => depth -= 1,
            Token::Symbol(',') if depth == 0 => comma_count += 1,
            Token::Text(text) if CLOCK_ARGUMENTS.contains(&&*text.to_ascii_lowercase()) => {
                return true;
            }
            _ => {}
        }
    }
    false
}
