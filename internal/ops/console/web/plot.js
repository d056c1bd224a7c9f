import { clock, el, fill } from "./dom.js";

const height = 150;
const shortest = 60; // seconds on the x axis

// lonely picks the points that no line would reach.
const lonely = (u, series) => u.data[series].flatMap((v, i, all) => v > 0 && all[i - 1] == null && all[i + 1] == null ? [i] : []);

// plot puts a live chart into parent, and returns the function that feeds it.
// Each line is {label, tone, value(second)}. Its key shows the mean of the last
// few seconds, or the second under the pointer.
export function plot(parent, lines, format, leastTop) {
  const style = getComputedStyle(parent);
  const colour = name => style.getPropertyValue(`--${name}`);
  const font = `11px ${style.fontFamily}`;
  const axis = { font, stroke: () => colour("dim"), ticks: { show: false }, grid: { stroke: () => colour("line"), width: 1 } };
  const keys = el("p", "keys");
  let changes = [];

  function showKeys(u) {
    fill(keys, ...lines.map((line, i) => {
      const all = u.data[i + 1], at = u.cursor.idx;
      const values = (at == null ? all.slice(-3) : [all[at]]).filter(v => v != null);
      const mean = values.length ? format(values.reduce((a, b) => a + b) / values.length) : "–";
      return el("span", `figure ${line.tone}`, el("b", "", mean), ` ${line.label}`);
    }));
  }

  function markChanges({ ctx, bbox, valToPos }) {
    const px = devicePixelRatio;
    ctx.save();
    ctx.fillStyle = colour("dim");
    ctx.font = `${11 * px}px ${style.fontFamily}`;
    ctx.textAlign = "center";
    ctx.textBaseline = "bottom";
    let taken = Infinity; // where the last label is; they come from the right
    for (const change of changes) {
      const x = Math.round(valToPos(change.time_ms / 1000, "x", true));
      if (x < bbox.left || x > bbox.left + bbox.width) continue;
      for (let y = 0; y < bbox.height; y += 5 * px) ctx.fillRect(x, bbox.top + y, px, 2 * px);
      if (taken - x < 55 * px) continue;
      ctx.fillText(change.renewal ? "renewal" : `round ${change.round}`, x, bbox.top - 2 * px);
      taken = x;
    }
    ctx.restore();
  }

  parent.append(keys);
  const chart = new uPlot({
    width: parent.clientWidth, height, padding: [20, 24, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
    scales: {
      x: { range: (_, from, to) => [Math.min(from, to - shortest), to] },
      y: { range: (_, __, top) => [0, Math.max(leastTop, top * 1.12)] },
    },
    axes: [
      { ...axis, size: 22, space: 90, grid: { show: false }, values: (_, ticks) => ticks.map(t => clock(t * 1000)) },
      { ...axis, size: 50, space: 28, values: (_, ticks) => ticks.map(format) },
    ],
    series: [{}, ...lines.map(({ tone }, i) => ({
      width: 1.75,
      stroke: u => i === 0 || u.data[i + 1].some(v => v > 0) ? colour(tone) : "transparent",
      fill: () => i === 0 ? `${colour(tone)}18` : null,
      points: { show: false, filter: lonely, size: 4, width: 0, fill: () => colour(tone) },
    }))],
    hooks: { draw: [markChanges], setCursor: [showKeys] },
  }, [[], ...lines.map(() => [])], parent);
  new ResizeObserver(() => chart.setSize({ width: parent.clientWidth, height })).observe(parent);
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => chart.redraw());

  return picture => {
    // Seconds that no gateway told of are gaps, up to the present.
    const told = new Map(picture.seconds.map(s => [s.unix, s]));
    const end = Math.floor(picture.now_ms / 1000) - 2, times = [];
    for (let t = Math.min(picture.seconds[0]?.unix ?? end, end - shortest); t <= end; t++) times.push(t);
    changes = picture.changes;
    chart.setData([times, ...lines.map(line => times.map(t => told.has(t) ? line.value(told.get(t)) : null))]);
    showKeys(chart);
  };
}
