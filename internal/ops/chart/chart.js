
// ebbChart draws a chart.Chart in element, and returns a function that redraws it from a newer one.
function ebbChart(element, first) {
  const palette = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#7a5195", "#6b7280"];
  const child = (tag) => element.appendChild(document.createElement(tag));
  element.classList.add("chart");
  const title = child("h3"), caption = child("p"), holder = child("div");
  let chart, shown, plot, drawnNames;

  const format = (v) => {
    if (v == null) return "";
    if (v > 1e30) return "∞";
    if (chart.unit === "%") return +(100 * v).toPrecision(3) + "%";
    return +v.toPrecision(3) + (chart.unit ? " " + chart.unit : "");
  };

  // Areas are drawn from the top of the stack down, each over the one above it.
  const inDrawingOrder = () => {
    let below = [];
    const all = (chart.series || []).map((s, i) => {
      let drawn = s.values.map((v) => (v > 1e30 ? null : v));
      if (s.stacked) below = drawn = drawn.map((v, j) => (v == null ? null : v + (below[j] || 0)));
      return { ...s, drawn, color: s.color || palette[i % palette.length] };
    });
    return [...all.filter((s) => s.stacked).reverse(), ...all.filter((s) => !s.stacked)];
  };

  const drawBands = (u) => {
    const { ctx, bbox } = u, px = uPlot.pxRatio;
    ctx.save();
    ctx.beginPath();
    ctx.rect(bbox.left, 0, bbox.width, bbox.top + bbox.height);
    ctx.clip();
    ctx.font = 11 * px + "px system-ui, sans-serif";
    ctx.textAlign = "left";
    ctx.textBaseline = "bottom";
    let taken = -Infinity;
    for (const band of chart.bands || []) {
      const from = u.valToPos(band.from, "x", true), to = u.valToPos(band.to, "x", true);
      ctx.fillStyle = "rgba(100, 116, 139, 0.13)";
      ctx.fillRect(from, bbox.top, Math.max(to - from, px), bbox.height);
      ctx.fillStyle = "#64748b";
      ctx.fillRect(from, bbox.top, px, bbox.height);
      if (from >= taken) {
        ctx.fillStyle = "#475569";
        ctx.fillText(band.label, from, bbox.top - 2 * px);
        taken = from + ctx.measureText(band.label).width + 4 * px;
      }
    }
    ctx.restore();
  };

  const size = () => ({ width: Math.max(holder.clientWidth, 240), height: chart.height || 180 });
  const axis = { stroke: "#5b6470", font: "11px system-ui, sans-serif", grid: { stroke: "#0000000f", width: 1 }, ticks: { show: false } };

  const options = (series) => ({
    ...size(),
    padding: [18, 14, 0, 0],
    legend: { markers: { dash: (_, i) => (series[i - 1]?.dashed ? "dashed" : "solid") } },
    cursor: { sync: { key: "ebb" }, y: false, drag: { x: false, y: false } },
    scales: {
      x: { time: !!chart.clock, range: (_, low, high) => chart.span || [low, high] },
      y: { range: (_, low, high) => [Math.min(low, 0), high > 0 ? high * 1.06 : 1] },
    },
    axes: [
      chart.clock ? { ...axis, size: 40 } : { ...axis, size: 24, values: (_, ticks) => ticks.map((t) => t + " s") },
      { ...axis, size: 58, space: 26, values: (_, ticks) => ticks.map(format) },
    ],
    series: [
      chart.clock ? {} : { label: "time", value: (_, t) => (t == null ? "" : t + " s") },
      ...series.map((s, i) => ({
        label: s.name,
        class: s.stacked ? "area" : undefined,
        stroke: s.color,
        fill: s.stacked ? s.color : undefined,
        width: s.stacked ? 0.5 : 1.6,
        dash: s.dashed ? [5, 4] : undefined,
        points: { show: false },
        value: (_, v, __, at) => (at == null ? "" : format(shown[i].values[at])),
      })),
    ],
    hooks: { draw: [drawBands] },
  });

  const show = (next) => {
    chart = next;
    title.textContent = chart.title;
    caption.textContent = chart.caption || "";
    shown = inDrawingOrder();
    const data = [chart.x || [], ...shown.map((s) => s.drawn)];
    const names = JSON.stringify(shown.map((s) => s.name));
    if (names === drawnNames) return plot.setData(data);
    plot?.destroy();
    drawnNames = names;
    plot = new uPlot(options(shown), data, holder);
  };
  show(first);
  new ResizeObserver(() => plot.setSize(size())).observe(holder);
  return show;
}
