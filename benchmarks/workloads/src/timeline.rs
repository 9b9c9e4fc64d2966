//! How a run went, second by second, and its picture.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use plotters::prelude::*;
use serde::{Deserialize, Serialize};

use crate::tally::Latency;

/// The requests that ended in each second of a run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Timeline {
    seconds: Vec<Second>,
    /// The steps of [`TICK_MS`] in which a write ended.
    write_ticks: BTreeSet<u32>,
}

const TICK_MS: u128 = 10;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Second {
    reads: Latency<1>,
    writes: Latency<1>,
}

/// The figures of one second.
#[derive(Serialize)]
pub struct SecondReport {
    pub ended: u64,
    pub read_p99_ms: f64,
    pub write_p99_ms: f64,
}

impl Timeline {
    pub fn record(&mut self, since_start: Duration, writes: bool, latency: Duration) {
        let second = self.second(since_start.as_secs() as usize);
        if writes { &mut second.writes } else { &mut second.reads }.record(latency);
        self.write_ticks.extend(writes.then_some((since_start.as_millis() / TICK_MS) as u32));
    }

    pub fn add(&mut self, other: Self) {
        self.write_ticks.extend(other.write_ticks);
        for (number, theirs) in other.seconds.iter().enumerate() {
            let ours = self.second(number);
            ours.reads.add(&theirs.reads);
            ours.writes.add(&theirs.writes);
        }
    }

    pub fn report(&self, duration: Duration) -> Vec<SecondReport> {
        let report = |second: &Second| SecondReport {
            ended: second.reads.count() + second.writes.count(),
            read_p99_ms: second.reads.quantile_ms(0.99),
            write_p99_ms: second.writes.quantile_ms(0.99),
        };
        self.seconds.iter().take(duration.as_secs() as usize).map(report).collect()
    }

    /// The longest time in which no write ended.
    pub fn write_stall_ms(&self, duration: Duration) -> f64 {
        let end = (duration.as_millis() / TICK_MS) as u32;
        let ticks = || self.write_ticks.range(..end);
        let gaps = [&0].into_iter().chain(ticks()).zip(ticks().chain([&end])).map(|(from, to)| to - from);
        f64::from(gaps.max().unwrap_or(0)) * TICK_MS as f64
    }

    fn second(&mut self, number: usize) -> &mut Second {
        self.seconds.resize_with(self.seconds.len().max(number + 1), Second::default);
        &mut self.seconds[number]
    }
}

/// Draws throughput above and latency below, as SVG. The databases that were counted apart are red.
pub(crate) fn plot(seconds: &[SecondReport], apart: &[SecondReport], path: &Path) -> anyhow::Result<()> {
    const FONT: (&str, u32) = ("sans-serif", 14);
    const SLOWEST_MS: f64 = 20_000.0;
    let sets = [(seconds, RGBColor(20, 80, 160)), (apart, RGBColor(190, 60, 40))];
    let length = seconds.len().max(1) as f64;
    let peak = seconds.iter().chain(apart).map(|second| second.ended).max().unwrap_or(0) as f64 * 1.1 + 1.0;
    let line = |seconds: &[SecondReport], figure: fn(&SecondReport) -> f64| -> Vec<_> {
        seconds.iter().enumerate().map(|(number, second)| (number as f64 + 0.5, figure(second))).collect()
    };

    let canvas = SVGBackend::new(path, (900, 560)).into_drawing_area();
    canvas.fill(&WHITE)?;
    let (upper, lower) = canvas.split_vertically(230);
    let frame = |area, caption| {
        let mut builder = ChartBuilder::on(area);
        builder.caption(caption, FONT).margin(10).x_label_area_size(20).y_label_area_size(60);
        builder
    };
    let whole = |value: &f64| format!("{value:.0}");

    let mut chart =
        frame(&upper, "Transactions in each second").build_cartesian_2d(0.0..length, 0.0..peak)?;
    chart.configure_mesh().max_light_lines(0).x_label_formatter(&whole).y_label_formatter(&whole).draw()?;
    for (seconds, colour) in sets {
        chart.draw_series(LineSeries::new(line(seconds, |second| second.ended as f64), colour))?;
    }

    let mut chart = frame(&lower, "Their 99th percentile in milliseconds: writes (dark) and reads (light)")
        .build_cartesian_2d(0.0..length, (1.0..SLOWEST_MS).log_scale())?;
    chart.configure_mesh().max_light_lines(0).x_label_formatter(&whole).y_label_formatter(&whole).draw()?;
    for (seconds, colour) in sets {
        let reads = line(seconds, |second| second.read_p99_ms.clamp(1.0, SLOWEST_MS));
        chart.draw_series(LineSeries::new(reads, colour.mix(0.4)))?;
        let writes = line(seconds, |second| second.write_p99_ms.clamp(1.0, SLOWEST_MS));
        chart.draw_series(LineSeries::new(writes, colour))?;
    }
    Ok(canvas.present()?)
}
