//! One line on a chart, as SVG.

/// Plots megabytes against days.
pub fn svg(title: &str, megabytes: &[f64]) -> String {
    let top = (megabytes.iter().copied().fold(0.0, f64::max) / 10.0).ceil() * 10.0;
    let x = |day: usize| 60.0 + 560.0 * day as f64 / (megabytes.len() - 1) as f64;
    let y = |size: f64| 290.0 - 250.0 * size / top;
    let mut parts =
        vec![format!(r#"<rect width="650" height="330" fill="white"/><text x="60" y="22">{title}</text>"#)];
    for size in (0..=5).map(|step| top * f64::from(step) / 5.0) {
        let y = y(size);
        parts.push(format!(r#"<path d="M60 {y:.0}h560" stroke="lightgray"/>"#));
        parts.push(format!(r#"<text x="54" y="{:.0}" text-anchor="end">{size:.0} MB</text>"#, y + 4.0));
    }
    for day in (0..megabytes.len()).step_by(10) {
        parts.push(format!(r#"<text x="{:.0}" y="310" text-anchor="middle">day {day}</text>"#, x(day)));
    }
    let points: Vec<_> =
        megabytes.iter().enumerate().map(|(day, size)| format!("{:.0},{:.0}", x(day), y(*size))).collect();
    parts.push(format!(
        r#"<polyline points="{}" fill="none" stroke="steelblue" stroke-width="2"/>"#,
        points.join(" ")
    ));
    let frame =
        r#"xmlns="http://www.w3.org/2000/svg" viewBox="0 0 650 330" font-family="sans-serif" font-size="13""#;
    format!("<svg {frame}>\n{}\n</svg>\n", parts.join("\n"))
}
