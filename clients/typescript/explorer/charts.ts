import { type Child, createElement } from "./dom.js";
import { formatCompact, formatDuration } from "./format.js";
import type { Rate } from "./snapshot.js";

/** The side of the plot in SVG units. The stylesheet stretches it. */
const SIZE = 1000;

export interface Series {
  /** Element i is the rate of the interval that ends at times[i]. */
  values: Rate[];
  color: "accent" | "warning";
}

/** Rounds up to an axis limit whose half is a round number too. */
function findAxisLimit(series: Series[]): number {
  const maximum = Math.max(1, ...series.flatMap(({ values }) => values.map((value) => value ?? 0)));
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((step) => step * magnitude >= maximum) ?? 10);
}

/** Draws each rate as a step over its own interval, and nothing over an interval whose rate is unknown. */
export function renderPlot(times: number[], series: Series[]): Element {
  const first = times[0] ?? 0;
  const last = times.at(-1) ?? 0;
  const limit = findAxisLimit(series);
  const getX = (index: number) => Math.round((SIZE * ((times[index] ?? first) - first)) / (last - first));
  const renderSeries = ({ values, color }: Series) => {
    let line = "";
    let area = "";
    for (const [index, value] of values.entries()) {
      if (value === null) continue;
      const y = Math.round(SIZE * (1 - value / limit));
      const isContinued = typeof values[index - 1] === "number";
      const isLast = typeof values[index + 1] !== "number";
      if (!isContinued) {
        line += `M${getX(index - 1)},${y}`;
        area += `M${getX(index - 1)},${SIZE}`;
      }
      const step = `V${y}H${getX(index)}`;
      line += step;
      area += isLast ? `${step}V${SIZE}` : step;
    }
    return [createElement(`path.area.${color}`, { d: area }), createElement(`path.line.${color}`, { d: line })];
  };
  const attributes = { viewBox: `0 0 ${SIZE} ${SIZE}`, preserveAspectRatio: "none", "aria-hidden": true };
  return createElement("svg", attributes, last > first && series.map(renderSeries));
}

export function renderChart(times: number[], series: Series[]): Child {
  const [limit, spanMs] = [findAxisLimit(series), (times.at(-1) ?? 0) - (times[0] ?? 0)];
  const renderAxis = (selector: string, labels: string[]) =>
    createElement(
      selector,
      {},
      labels.map((label) => createElement("span", {}, label)),
    );
  return createElement(
    "div.chart",
    {},
    renderAxis(
      "div.y-axis",
      [limit, limit / 2, 0].map((value) => formatCompact(value)),
    ),
    renderPlot(times, series),
    renderAxis("div.x-axis", spanMs > 0 ? [`−${formatDuration(spanMs)}`, "now"] : ["Collecting samples…"]),
  );
}
