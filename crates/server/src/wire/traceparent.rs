//! The text of a trace, as W3C Trace Context defines it: `VERSION-TRACE_ID-PARENT_ID-FLAGS`.

use gavel_core::Trace;

/// "Sampled" and "random". A later version may give the others a meaning that they lack in the version we write.
const KNOWN_FLAGS: u8 = 0b11;

/// Tracing must never fail a request, so what is not valid is the same as nothing.
pub(super) fn parse(text: &str) -> Option<Box<Trace>> {
    let mut fields = text.trim_matches([' ', '\t']).split('-');
    let [version] = hex(fields.next()?)?;
    let (id, parent, [flags]) = (hex(fields.next()?)?, hex(fields.next()?)?, hex(fields.next()?)?);
    let flags = match version {
        0 => fields.next().is_none().then_some(flags)?,
        0xff => return None,
        _ => flags & KNOWN_FLAGS,
    };
    (id != [0; 16] && parent != [0; 8]).then(|| Box::new(Trace { id, parent, flags }))
}

pub(super) fn format(trace: Option<&Trace>) -> String {
    let Some(&Trace { id, parent, flags }) = trace else { return String::new() };
    format!("00-{:032x}-{:016x}-{flags:02x}", u128::from_be_bytes(id), u64::from_be_bytes(parent))
}

fn hex<const BYTES: usize>(field: &str) -> Option<[u8; BYTES]> {
    if field.len() != 2 * BYTES || !field.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f')) {
        return None;
    }
    u128::from_str_radix(field, 16).ok()?.to_be_bytes().last_chunk().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDS: &str = "00c0ffee00000000000000000000abcd-000000000000f00d";

    fn passed_on(text: &str) -> String {
        format(parse(text).as_deref())
    }

    #[test]
    fn a_valid_one_is_passed_on_in_the_version_that_we_know() {
        assert_eq!(passed_on(&format!(" 00-{IDS}-09\t")), format!("00-{IDS}-09"));
        assert_eq!(passed_on(&format!("cc-{IDS}-09")), format!("00-{IDS}-01"));
        assert_eq!(passed_on(&format!("cc-{IDS}-00-more to come")), format!("00-{IDS}-00"));
    }

    #[test]
    fn any_other_is_ignored() {
        let valid = format!("00-{IDS}-01");
        let invalid = [
            String::new(),
            valid.to_uppercase(),
            valid[1..].into(),
            valid.replace("f00d", "0000"),
            valid.replace("c0ffee", "000000").replace("abcd", "0000"),
            valid.replace("-00c0", "-+0c0"),
            valid.replace("ee", "é"),
            format!("{valid}-more"),
            format!("{valid},{valid}"),
            format!("00-{IDS}"),
            format!("ff-{IDS}-01"),
            format!("cc-{IDS}-01more"),
        ];
        for text in invalid {
            assert_eq!(parse(&text), None, "{text}");
        }
    }
}
