//! Lets a key, or any other value, begin with a hyphen, as one base64url key in 64 does.
//!
//! Clap takes such a word for flags, so `-hK3x` would print the help and exit with 0. Its `allow_hyphen_values` goes too
//! far the other way: a mistyped `--at-most-onse` would become the key. So each such word is judged here, and a value
//! is rewritten in a form that clap cannot misread: `--option=VALUE`, or `-- VALUE`.

use std::ffi::{OsStr, OsString};

use clap::{Arg, Command, error::ErrorKind};

const END_OF_OPTIONS: &str = "--";
const HELP: [&str; 2] = ["-h", "--help"];
/// Its value is a key that somebody else chose, so it takes even a word that spells an option.
const TAKES_ANY_WORD: &str = "--completes";

/// `words` begins with the program's name.
pub fn disambiguate(
    mut grammar: Command,
    words: impl IntoIterator<Item = OsString>,
) -> Result<Vec<OsString>, clap::Error> {
    grammar.build();
    let mut command = &grammar;
    let mut words = words.into_iter().peekable();
    let mut line = Vec::from_iter(words.next());
    let mut operands = Vec::new();
    let mut has_options = false;
    let mut asks_for_help = false;

    while let Some(mut word) = words.next() {
        if word == END_OF_OPTIONS {
            operands.extend(words.by_ref());
        } else if let Some(subcommand) = command.find_subcommand(&word) {
            command = subcommand;
            line.push(word);
        } else if HELP.iter().any(|&help| word == help) {
            asks_for_help = true;
            line.push(word);
        } else if takes_operands(command) && !resembles_option(command, &word) {
            operands.push(word);
        } else {
            let is_value = |next: &OsString| {
                word == TAKES_ANY_WORD || (next != END_OF_OPTIONS && find_option(command, next).is_none())
            };
            if awaits_value(command, &word)
                && let Some(value) = words.next_if(is_value)
            {
                word.push("=");
                word.push(value);
            }
            has_options = true;
            line.push(word);
        }
    }

    if asks_for_help && takes_operands(command) && (has_options || !operands.is_empty()) {
        // It may be a key, and exiting with 0 would say that the work was done.
        let advice = "give -h or --help alone; if it is a key or a name, put it last, after `--`";
        return Err(command.clone().error(ErrorKind::ArgumentConflict, advice));
    }
    if !operands.is_empty() {
        line.push(END_OF_OPTIONS.into());
        line.append(&mut operands);
    }
    Ok(line)
}

fn takes_operands(command: &Command) -> bool {
    command.get_positionals().any(|arg| !arg.is_last_set())
}

/// The option that `--name` or `--name=value` gives.
fn find_option<'a>(command: &'a Command, word: &OsStr) -> Option<&'a Arg> {
    let word = word.to_string_lossy();
    let name = word.strip_prefix("--")?.split('=').next()?;
    let has_name =
        |arg: &&Arg| arg.get_long() == Some(name) || arg.get_all_aliases().unwrap_or_default().contains(&name);
    command.get_arguments().find(has_name)
}

fn awaits_value(command: &Command, word: &OsStr) -> bool {
    !word.as_encoded_bytes().contains(&b'=')
        && find_option(command, word).is_some_and(|arg| arg.get_action().takes_values() && !arg.is_require_equals_set())
}

/// Whether it is an option, or likelier to be a mistyped one than a key: `--lower-case`, or an option with one hyphen.
fn resembles_option(command: &Command, word: &OsStr) -> bool {
    let text = word.to_string_lossy();
    let name = text.split('=').next().unwrap_or_default();
    let is_lower_case = name.starts_with("--") && name.chars().all(|it| matches!(it, 'a'..='z' | '-' | '_'));
    // Clap would not refuse one that begins with `-h`, but print the help.
    let lacks_a_hyphen = !text.starts_with("-h") && find_option(command, format!("-{text}").as_ref()).is_some();
    is_lower_case || lacks_a_hyphen || find_option(command, word).is_some()
}
