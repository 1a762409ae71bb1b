//! Checks and translates the options that jobs keep under tags. `types.proto` says which there are.

use gavel_core::Tagged;
use gavel_proto::{JobSpec, Problem};

/// One option's way from the protocol, and back.
struct Translation {
    read: fn(&JobSpec, Tagged) -> Result<Tagged, Problem>,
    write: fn(&Tagged, &mut JobSpec),
}

macro_rules! translations {
    ($($doc:literal $name:ident $constant:ident: $type:ty,)*) => {
        &[$(Translation {
            read: |spec, options| {
                let option = gavel_core::job_options::$constant;
                let refusal = |rule| super::inbound::invalid(format!("{} must be {rule}", stringify!($name)));
                spec.$name.iter().try_for_each(option.check).map_err(refusal)?;
                Ok(options.with(&option.tag, spec.$name.clone()))
            },
            write: |options, spec| spec.$name = options.get(&gavel_core::job_options::$constant.tag),
        }),*]
    };
}

const TRANSLATIONS: &[Translation] = gavel_proto::with_tagged_job_options!(translations);

pub(super) fn read(spec: &JobSpec) -> Result<Tagged, Problem> {
    TRANSLATIONS.iter().try_fold(Tagged::default(), |options, translation| (translation.read)(spec, options))
}

pub(super) fn write(options: &Tagged) -> JobSpec {
    let mut spec = JobSpec::default();
    TRANSLATIONS.iter().for_each(|translation| (translation.write)(options, &mut spec));
    spec
}
