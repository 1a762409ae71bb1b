//! Lets each of a command's flags come from the environment or from a TOML file too.
//!
//! The flags are the only list of settings. `--log-mib` is `GAVEL_LOG_MIB` in the environment and `log-mib` in the file,
//! whose entries become further flags, and so meet the same checks.

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

use clap::{Arg, ArgAction, ArgMatches, Command, ValueHint, error::ErrorKind, parser::ValueSource};
use toml::de::{DeTable, DeValue};

use crate::output;

/// The id of the argument that names the file.
const FILE: &str = "file";
const NOT_SETTINGS: [&str; 3] = [FILE, "check", "help"];

/// The arguments that make a command's flags its settings.
#[derive(clap::Args)]
pub struct FileArgs {
    /// A TOML file, whose keys are the flags below. A flag overrules the environment, and that overrules the file
    #[arg(long = "config", env = "GAVEL_CONFIG", value_name = "FILE")]
    file: Option<PathBuf>,

    /// Check the settings, print each with where it came from, and exit. It touches no port and no data
    #[arg(long)]
    pub check: bool,

    /// From [`describe`].
    #[arg(skip)]
    pub sources: Vec<String>,
}

impl FileArgs {
    pub fn print_sources(self) {
        output::say(output::table(std::iter::once("SETTING\tFROM\tVALUE".into()).chain(self.sources)));
    }
}

fn is_setting(arg: &Arg) -> bool {
    !NOT_SETTINGS.contains(&arg.get_id().as_str())
}

fn key(arg: &Arg) -> &str {
    arg.get_long().expect("every setting is a long flag")
}

/// Gives every setting a variable, and lets a flag say `=false` to overrule that or the file.
pub fn with_variables(command: Command) -> Command {
    command.mut_args(|mut arg| {
        if is_setting(&arg) && arg.get_env().is_none() {
            let variable = format!("GAVEL_{}", key(&arg).to_uppercase().replace('-', "_"));
            arg = arg.env(variable);
        }
        if is_setting(&arg) && matches!(arg.get_action(), ArgAction::SetTrue) {
            arg = arg.num_args(0..=1).require_equals(true).value_name("BOOL");
        }
        arg
    })
}

/// The flags that stand for the file's entries, apart from those that are `given` already.
pub fn flags_from_file(command: &Command, given: &ArgMatches) -> Result<Vec<OsString>, clap::Error> {
    let Some(path) = given.get_one::<PathBuf>(FILE) else { return Ok(Vec::new()) };
    let refuse = |complaint: String| clap::Error::raw(ErrorKind::ValueValidation, complaint + "\n");
    let text = fs::read_to_string(path)
        .map_err(|error| refuse(format!("cannot read {}: {error}; check --config", path.display())))?;
    let at = |offset: usize, complaint: String| {
        let line = 1 + text.as_bytes()[..offset].iter().filter(|&&byte| byte == b'\n').count();
        refuse(format!("{}, line {line}: {complaint}", path.display()))
    };
    let table = DeTable::parse(&text).map_err(|error| {
        let advice = r#"write each setting like listen = "10.0.0.1:7401", with any text in quotes"#;
        at(error.span().unwrap_or_default().start, format!("{}; {advice}", error.message()))
    })?;

    let mut flags = Vec::new();
    for (name, value) in table.get_ref() {
        let arg = find(command, name.get_ref()).map_err(|complaint| at(name.span().start, complaint))?;
        let values = match value.get_ref() {
            DeValue::Array(values) if matches!(arg.get_action(), ArgAction::Append) => &values[..],
            _ => std::slice::from_ref(value),
        };
        let source = given.value_source(arg.get_id().as_str());
        for value in values {
            // Checked even if it is overruled, or a mistake would lie in wait for the day when it is not.
            let flag = as_flag(arg, value.get_ref(), path).map_err(|complaint| at(value.span().start, complaint))?;
            flags.extend(matches!(source, None | Some(ValueSource::DefaultValue)).then_some(flag));
        }
    }
    Ok(flags)
}

fn find<'a>(command: &'a Command, name: &str) -> Result<&'a Arg, String> {
    let settings = || command.get_arguments().filter(|arg| is_setting(arg));
    settings().find(|arg| key(arg) == name).ok_or_else(|| {
        let likeness = |arg: &Arg| strsim::normalized_damerau_levenshtein(key(arg), name);
        let nearest = settings().filter(|arg| likeness(arg) > 0.6).max_by(|a, b| likeness(a).total_cmp(&likeness(b)));
        let advice = match nearest {
            Some(arg) => format!("did you mean {}?", key(arg)),
            None => format!("use the flags of `gavel {} --help` as keys, with no sections", command.get_name()),
        };
        format!("there is no setting {name:?}; {advice}")
    })
}

fn as_flag(arg: &Arg, value: &DeValue, file: &Path) -> Result<OsString, String> {
    let is_path = matches!(arg.get_value_hint(), ValueHint::AnyPath | ValueHint::FilePath | ValueHint::DirPath);
    let text: OsString = match value {
        DeValue::String(path) if is_path && !path.is_empty() => file.with_file_name(&**path).into(),
        DeValue::String(text) => (&**text).into(),
        DeValue::Integer(number) => number.to_string().into(),
        DeValue::Float(number) => number.to_string().into(),
        DeValue::Boolean(truth) => truth.to_string().into(),
        other => return Err(format!("{} cannot be a TOML {}; give it one value", key(arg), other.type_str())),
    };
    let mut flag = OsString::from(format!("--{}=", key(arg)));
    flag.push(text);

    // A value's parser can only be run by a command, and this one has no other rule to complain of.
    let alone = Arg::new("value").long(key(arg).to_owned()).value_parser(arg.get_value_parser().clone());
    let alone = Command::new("").no_binary_name(true).arg(alone.value_delimiter(arg.get_value_delimiter()));
    alone.try_get_matches_from([&flag]).map_err(|error| {
        let why = match (std::error::Error::source(&error), &arg.get_possible_values()[..]) {
            (Some(why), _) => why.to_string(),
            (None, []) => error.kind().to_string(),
            (None, all) => format!("it must be {}", Vec::from_iter(all.iter().map(|it| it.get_name())).join(" or ")),
        };
        let purpose = arg.get_help().map(ToString::to_string).unwrap_or_default();
        let form = arg.get_value_names().unwrap_or_default().join(" ");
        format!("the value of {0} is not valid: {why}\n\n  {0} = {form}\n  {purpose}", key(arg))
    })?;
    Ok(flag)
}

/// A row for each setting that has a value: its name, where it came from, and the value.
/// `given` is without the file's entries, and `all` is with them.
pub fn describe(command: &Command, given: &ArgMatches, all: &ArgMatches) -> Vec<String> {
    let row = |arg: &Arg| {
        let id = arg.get_id().as_str();
        let source = match (given.value_source(id), all.value_source(id)?) {
            (Some(ValueSource::CommandLine), _) => "flag",
            (_, ValueSource::EnvVariable) => "environment",
            (_, ValueSource::CommandLine) => "file",
            _ => "default",
        };
        let values = Vec::from_iter(all.get_raw(id)?.map(|value| value.to_string_lossy()));
        let value = if arg.is_hide_env_values_set() { "(secret)".into() } else { values.join(",") };
        Some(format!("{}\t{source}\t{value}", key(arg)))
    };
    command.get_arguments().filter(|arg| is_setting(arg)).filter_map(row).collect()
}
