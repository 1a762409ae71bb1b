//! Plots over the run's time, as inline SVG, with the faults shaded and the epochs ruled.

use super::Report;
use crate::workload::Kind;

const WIDTH: f64 = 1000.0;
const LEFT: f64 = 72.0;
const RIGHT: f64 = WIDTH - 16.0;
/// Room above the plot for the labels of faults and epochs.
const TOP: f64 = 40.0;
const PLOT_HEIGHT: f64 = 190.0;
const LANE_HEIGHT: f64 = 22.0;
const LABEL_CHARACTER_WIDTH: f64 = 6.5;

pub struct Line {
    pub name: String,
    /// `None` breaks the line.
    pub points: Vec<(f64, Option<f64>)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Scale {
    Linear,
    Logarithmic,
}

pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}

/// The smallest of 1, 2 or 5 times a power of ten that is at least `least`.
fn round_step(least: f64) -> f64 {
    let power = 10f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0, 10.0].map(|factor| factor * power).into_iter().find(|&step| step >= least).unwrap_or(least)
}

fn number(value: f64) -> String {
    let rounded = |value: f64| (value * 1e3).round() / 1e3;
    if value >= 10_000.0 { format!("{}k", rounded(value / 1e3)) } else { rounded(value).to_string() }
}

fn x(report: &Report, at_s: f64) -> f64 {
    LEFT + (at_s / report.workload.duration_s).clamp(0.0, 1.0) * (RIGHT - LEFT)
}

pub fn lines(report: &Report, scale: Scale, mut lines: Vec<Line>) -> String {
    lines.retain(|line| line.points.iter().any(|(_, value)| value.is_some()));
    let values = || lines.iter().flat_map(|line| &line.points).filter_map(|(_, value)| *value);
    let highest = values().fold(1.0, f64::max);
    let ticks: Vec<f64> = match scale {
        Scale::Linear => {
            let step = round_step(highest / 5.0);
            (0..=(highest / step).ceil() as i32).map(|n| f64::from(n) * step).collect()
        }
        Scale::Logarithmic => {
            let lowest = values().fold(1.0, f64::min).max(0.1).log10().floor() as i32;
            (lowest..=(highest.log10().ceil() as i32).max(lowest + 1)).map(|power| 10f64.powi(power)).collect()
        }
    };
    let stretch = |value: f64| if scale == Scale::Linear { value } else { value.max(ticks[0]).log10() };
    let (bottom, top) = (stretch(ticks[0]), stretch(ticks[ticks.len() - 1]));
    let y = |value| TOP + PLOT_HEIGHT * (top - stretch(value)) / (top - bottom);

    let (mut body, mut legend) = (String::new(), String::new());
    for &tick in &ticks {
        let (y, label) = (y(tick), number(tick));
        body += &format!(r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/>"#);
        body += &format!(r#"<text x="{}" y="{:.1}" text-anchor="end">{label}</text>"#, LEFT - 8.0, y + 4.0);
    }
    for (index, line) in lines.iter().enumerate() {
        let strokes = line.points.split(|(_, value)| value.is_none()).filter(|stroke| !stroke.is_empty());
        let point =
            |&(at_s, value): &(f64, Option<f64>)| format!("{:.1},{:.1} ", x(report, at_s), y(value.unwrap_or(0.0)));
        let path: String =
            strokes.map(|stroke| format!("M{}h0", String::from_iter(stroke.iter().map(point)))).collect();
        body += &format!(r#"<path class="line c{}" d="{path}"/>"#, index % 5);
        legend += &format!(r#"<span class="c{}">{}</span>"#, index % 5, escape(&line.name));
    }
    frame(report, PLOT_HEIGHT, &body, &legend)
}

/// A lane for each replica, coloured by the role that it claimed.
pub fn roles(report: &Report) -> String {
    let mut body = String::new();
    for replica in 0..report.replicas.len() as u32 {
        let (y, name) = (TOP + f64::from(replica) * LANE_HEIGHT + 4.0, Kind::Replica.name(replica));
        body += &format!(r#"<text x="{}" y="{}" text-anchor="end">{name}</text>"#, LEFT - 8.0, y + 11.0);
        let mut changes: Vec<_> = report.samples.iter().filter(|(_, sample)| sample.replica == replica).collect();
        changes.dedup_by_key(|(_, sample)| &sample.role);
        let ends = changes.iter().skip(1).map(|(at_s, _)| *at_s).chain([f64::MAX]);
        for ((from, sample), to) in changes.iter().zip(ends) {
            let (left, role) = (x(report, *from), escape(sample.role.as_deref().unwrap_or("silent")));
            let width = x(report, to) - left;
            body += &format!(r#"<rect class="{role}" x="{left:.1}" y="{y}" width="{width:.1}" height="14"/>"#);
        }
    }
    let roles = ["leader", "follower", "candidate", "recovering", "silent"];
    let legend = roles.map(|role| format!(r#"<span class="{role}">{role}</span>"#)).concat();
    frame(report, report.replicas.len() as f64 * LANE_HEIGHT, &body, &legend)
}

fn frame(report: &Report, height: f64, body: &str, legend: &str) -> String {
    let (duration_s, bottom) = (report.workload.duration_s, TOP + height);
    let mut svg = String::new();
    let mut labels = Labels { y: 14.0, class: "fault-name", free_from: 0.0 };
    for fault in &report.faults {
        let left = x(report, fault.at_s);
        let width = (x(report, fault.at_s + fault.for_s) - left).max(1.5);
        let title = escape(&format!("{} of {}", fault.action, fault.victims()));
        svg += &format!(r#"<rect class="fault" x="{left:.1}" y="{TOP}" width="{width:.1}" height="{height}">"#);
        svg += &format!("<title>{title}</title></rect>{}", labels.place(left, &fault.action.to_string()));
    }
    let step = round_step(duration_s / 12.0);
    for at_s in (0..=(duration_s / step) as i32).map(|n| f64::from(n) * step) {
        let (x, y) = (x(report, at_s), bottom + 18.0);
        svg += &format!(r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{} s</text>"#, number(at_s));
    }
    svg += body;
    let mut labels = Labels { y: 32.0, class: "epoch-name", free_from: 0.0 };
    for epoch in report.epochs.iter().filter(|epoch| (0.0..duration_s).contains(&epoch.at_s)) {
        let x = x(report, epoch.at_s);
        svg += &format!(r#"<path class="epoch" d="M{x:.1} 22V{bottom}"/>"#);
        svg += &labels.place(x + 3.0, &format!("epoch {}", epoch.epoch));
    }
    format!(r#"<svg viewBox="0 0 {WIDTH} {}">{svg}</svg><p class="legend">{legend}</p>"#, bottom + 26.0)
}

/// One row of labels, written from left to right. A label moves right rather than cover another.
struct Labels {
    y: f64,
    class: &'static str,
    free_from: f64,
}

impl Labels {
    fn place(&mut self, x: f64, text: &str) -> String {
        let x = x.max(self.free_from);
        self.free_from = x + (text.len() + 1) as f64 * LABEL_CHARACTER_WIDTH;
        format!(r#"<text class="{}" x="{x:.1}" y="{}">{text}</text>"#, self.class, self.y)
    }
}
