import type { NodeStatus, StageSummary } from "./cluster_status";
import { createBadge, createElement, type Content } from "./elements";

interface TreeEntry {
  label: Content;
  parentName?: string;
}

/** Nests each node that carries the stage under the node that it takes all layers from. */
export function renderRelayTree(stage: StageSummary, nodes: NodeStatus[]): HTMLElement {
  const entries = new Map<string, TreeEntry>();
  for (const node of nodes) {
    const carried = node.stages?.find(({ name }) => name === stage.name);
    const parentName = carried?.upstreams?.find((upstream) => upstream.is_parent)?.name;
    if (!carried || (parentName === undefined && node.role !== "encoder")) continue;
    const audience = carried.viewer_count ? ` · ${carried.viewer_count} viewers` : "";
    const label = node.is_ready
      ? node.name + audience
      : createBadge(`${node.name} ${node.state}`, node.is_reachable ? "warning" : "critical");
    entries.set(node.name, { label, parentName });
  }
  // Reports of different ages can form a cycle, or name a parent that is gone. Such a node appears
  // at the top level.
  for (const [name, entry] of entries) {
    const ancestors = new Set<string>();
    let ancestor = entry.parentName;
    while (ancestor !== undefined && !ancestors.has(ancestor)) {
      ancestors.add(ancestor);
      ancestor = entries.get(ancestor)?.parentName;
    }
    if (ancestors.has(name) || !entries.has(entry.parentName ?? "")) entry.parentName = undefined;
  }

  const renderChildren = (parentName?: string): HTMLElement =>
    createElement(
      "ul",
      [...entries]
        .filter(([, entry]) => entry.parentName === parentName)
        .map(([name, entry]) => createElement("li", [entry.label, renderChildren(name)])),
    );
  return renderChildren();
}
