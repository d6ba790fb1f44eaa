const integerFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const collator = new Intl.Collator("en-US", { numeric: true });

export const formatCount = integerFormat.format;
export const formatCompact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 })
  .format;
/** Orders compute-2 before compute-10. */
export const compareNames = collator.compare;

export function formatRate(rate: number | null | undefined): string {
  if (rate === undefined || rate === null) return "–";
  return rate > 0 && rate < 10 ? rate.toFixed(1) : formatCount(rate);
}

export function formatDuration(durationMs: number): string {
  const seconds = Math.max(0, Math.round(durationMs / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${formatCount(seconds / 3600)} h`;
}

export function matchesFilter(filter: string, ...names: string[]): boolean {
  return names.some((name) => name.toLowerCase().includes(filter));
}
