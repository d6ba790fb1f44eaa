import { type Child, createElement } from "./dom.js";
import { formatCompact, formatDuration } from "./format.js";

/** The side of the plot in SVG units. The stylesheet stretches it. */
const SIZE = 1000;

export interface Series {
  values: number[];
  color: "accent" | "warning";
}

/** Rounds up to an axis limit whose half is a round number too. */
function findAxisLimit(series: Series[]): number {
  const maximum = Math.max(1, ...series.flatMap(({ values }) => values));
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((step) => step * magnitude >= maximum) ?? 10);
}

export function renderPlot(times: number[], series: Series[]): Element {
  const [first = 0, last = 0, limit] = [times[0], times.at(-1), findAxisLimit(series)];
  const renderSeries = ({ values, color }: Series) => {
    const points = times.map(
      (time, index) =>
        `${Math.round((SIZE * (time - first)) / (last - first))},${Math.round(SIZE * (1 - (values[index] ?? 0) / limit))}`,
    );
    const line = `M${points.join(" ")}`;
    return [
      createElement(`path.area.${color}`, { d: `${line} V${SIZE} H0` }),
      createElement(`path.line.${color}`, { d: line }),
    ];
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
    renderAxis("div.x-axis", spanMs > 0 ? [`−${formatDuration(spanMs)}`, "latest block"] : ["Collecting samples…"]),
  );
}
