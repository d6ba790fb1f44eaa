import { matchesFilter } from "./format.js";
import type { Network, Runtime, Selection } from "./snapshot.js";

/** Returns the runtimes that match by name, or by the name, operator or region of a seat or host. */
export function filterRuntimes({ runtimes, nodes }: Network, { filter }: Selection): Runtime[] {
  const matching = nodes.filter(({ name, operator, region }) => matchesFilter(filter, name, operator, region));
  const nodeNames = new Set(matching.map(({ name }) => name));
  const hosted = new Set(matching.flatMap((node) => [node.ready_runtimes ?? [], node.unready_runtimes ?? []].flat()));
  return runtimes.filter(
    ({ name, primary, backup }) =>
      matchesFilter(filter, name, ...primary, ...backup) ||
      hosted.has(name) ||
      [...primary, ...backup].some((seat) => nodeNames.has(seat)),
  );
}
