//! Draws a round's throughput and latency, with its faults marked.

use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

use crate::record::{Micros, Record, SECOND};

const FAULT: RGBColor = RGBColor(250, 215, 205);
const RECOVERY: RGBColor = RGBColor(253, 243, 210);
const LINES: [RGBColor; 2] = [RGBColor(20, 80, 160), RGBColor(170, 50, 40)];
const FONT: (&str, u32) = ("sans-serif", 13);

pub fn draw(record: &Record, path: &Path) -> Result<()> {
    let origin = record.transactions.first().map_or(0, |transaction| transaction.request.start);
    let x = |moment: Micros| (moment - origin) as f64 / SECOND as f64;
    // The latencies of the writes acknowledged in each second.
    let mut seconds: Vec<Vec<Micros>> = vec![Vec::new()];
    for transaction in record.transactions.iter().filter(|transaction| transaction.made().is_some()) {
        let Some(end) = transaction.answer.end else { continue };
        seconds.resize(seconds.len().max(x(end) as usize + 1), Vec::new());
        seconds[x(end) as usize].push(end - transaction.request.start);
    }
    seconds.iter_mut().for_each(|latencies| latencies.sort_unstable());
    let timeline = || seconds.iter().enumerate().map(|(second, latencies)| (second as f64 + 0.5, latencies));
    let length = seconds.len() as f64;
    let peak = seconds.iter().map(Vec::len).max().unwrap_or_default() as f64 * 1.05 + 1.0;
    let bands = |low: f64, high: f64| {
        let spans =
            record.marks.iter().flat_map(|m| [(m.start, m.end, FAULT), (m.end, m.recovered, RECOVERY)]);
        spans.map(move |(from, to, colour)| Rectangle::new([(x(from), low), (x(to), high)], colour.filled()))
    };

    let canvas = SVGBackend::new(path, ((length as u32 * 6).max(1200), 900)).into_drawing_area();
    canvas.fill(&WHITE)?;
    let (charts, names) = canvas.split_vertically(580);
    let (upper, lower) = charts.split_vertically(280);

    let mut chart = ChartBuilder::on(&upper)
        .caption(
            "Acknowledged writes a second. Red: a fault. Yellow: until the cluster is healthy again.",
            FONT,
        )
        .margin(10)
        .y_label_area_size(60)
        .build_cartesian_2d(0.0..length, 0.0..peak)?;
    chart.draw_series(bands(0.0, peak))?;
    chart.configure_mesh().disable_mesh().y_label_formatter(&|y| format!("{y:.0}")).draw()?;
    chart.draw_series(LineSeries::new(
        timeline().map(|(x, latencies)| (x, latencies.len() as f64)),
        LINES[0],
    ))?;

    let mut chart = ChartBuilder::on(&lower)
        .caption("Their latency in milliseconds: median (blue) and 99th percentile (red), by second", FONT)
        .margin(10)
        .x_label_area_size(20)
        .y_label_area_size(60)
        .build_cartesian_2d(0.0..length, (0.5..30_000.0).log_scale())?;
    chart.draw_series(bands(0.5, 30_000.0))?;
    chart.configure_mesh().disable_mesh().draw()?;
    for (percentile, colour) in [50, 99].into_iter().zip(LINES) {
        let points =
            timeline().filter_map(|(x, all)| Some((x, *all.get(all.len() * percentile / 100)? as f64 / 1e3)));
        chart.draw_series(LineSeries::new(points, colour))?;
    }
    let upright = TextStyle::from(("sans-serif", 11).into_font().transform(FontTransform::Rotate90));
    let mut left = 0;
    for mark in &record.marks {
        left = (chart.backend_coord(&(x(mark.start), 1.0)).0 + 8).max(left + 11);
        names.draw_text(&mark.kinds.join(" + "), &upright, (left, 0))?;
    }
    Ok(canvas.present()?)
}
