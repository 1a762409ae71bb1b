//! Holds a report to the workload's own expectations, which show that the situation it describes really arose.

use serde::Serialize;
use serde_json::Value;

use super::faults::FaultReport;
use crate::workload::Expectation;

#[derive(Serialize)]
pub struct Verdict {
    pub figure: String,
    pub wanted: String,
    /// `None` if the report has no such figure.
    pub found: Option<f64>,
    pub met: bool,
}

/// Every workload means its faults to have their time under load. That is spelled out only for those that did not.
pub fn implied(faults: &[FaultReport]) -> impl Iterator<Item = Expectation> {
    let cut_short = faults.iter().enumerate().filter(|(_, fault)| fault.cut_short_s.is_some());
    cut_short.map(|(number, _)| Expectation {
        figure: format!("faults.{number}.cut_short_s"),
        at_least: None,
        at_most: Some(0.0),
        scales: false,
        only_at_full_size: false,
    })
}

pub fn judge(expectation: &Expectation, report: &Value) -> Verdict {
    let Expectation { figure, at_least, at_most, .. } = expectation;
    let found = figure.split('.').try_fold(report, step).and_then(|it| it.as_f64().or(it.as_bool().map(f64::from)));
    let bounds = [at_least.map(|least| format!("at least {least}")), at_most.map(|most| format!("at most {most}"))];
    Verdict {
        figure: figure.clone(),
        wanted: Vec::from_iter(bounds.into_iter().flatten()).join(" and "),
        found,
        met: found.is_some_and(|found| (at_least.unwrap_or(f64::MIN)..=at_most.unwrap_or(f64::MAX)).contains(&found)),
    }
}

/// An item of a list goes by its position or its name.
fn step<'a>(value: &'a Value, step: &str) -> Option<&'a Value> {
    match (value, step.parse::<usize>()) {
        (Value::Array(items), Ok(position)) => items.get(position),
        (Value::Array(items), Err(_)) => items.iter().find(|item| item["name"] == step),
        _ => value.get(step),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_figure_that_is_missing_or_out_of_bounds_fails() {
        let report = serde_json::json!({"faults": [{"name": "stall", "gap": 7, "led": true, "served": null}]});
        let met = |figure: &str, at_least, at_most| {
            judge(
                &Expectation { figure: figure.into(), at_least, at_most, scales: false, only_at_full_size: false },
                &report,
            )
            .met
        };
        assert!(met("faults.stall.gap", Some(7.0), Some(7.0)) && met("faults.0.led", Some(1.0), None));
        assert!(!met("faults.stall.gap", Some(8.0), None) && !met("faults.0.gap", None, Some(6.0)));
        assert!(!met("faults.stall.served", None, Some(9.0)) && !met("faults.other.gap", Some(0.0), None));
    }
}
