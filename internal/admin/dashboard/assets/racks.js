import { createElement, createNote, createTable, formatCount } from "./elements.js";

const statesBySeverity = ["lost", "down", "maintenance", "draining", "up"];
const maxListedNodeCount = 12;
const maxRackCount = 200;

// A node that is stopped for a maintenance counts too, because its shards and replicas are just as unavailable.
export const hasFailed = (node) => node.state === "down" || node.state === "lost" || Boolean(node.stopped);
const getRank = (node) => statesBySeverity.indexOf(node.state);
const describeState = (node) => (node.reason ? `${node.state}: ${node.reason}` : node.state);

function createRack(rack) {
  const cells = rack.nodes.map((node) => {
    const cell = createElement("span", `node ${node.state}`);
    cell.title = `${node.name}, cohort ${node.cohort}, ${describeState(node)}`;
    return cell;
  });
  const failedCount = rack.nodes.filter(hasFailed).length;
  const summary = rack.down ? "rack down" : failedCount > 0 ? `${failedCount} down` : formatCount(rack.nodes.length, "node");
  const heading = createElement("div", "heading", createElement("b", "", rack.name), createElement("span", failedCount > 0 ? "bad" : "note", summary));
  return createElement("div", rack.down ? "rack failed" : "rack", heading, createElement("div", "nodes", ...cells));
}

function createLegend(nodes) {
  return createElement("div", "legend", ...statesBySeverity.toReversed().map((state) => createElement("span", "",
    createElement("span", `node ${state}`), `${nodes.filter((node) => node.state === state).length.toLocaleString("en")} ${state}`)));
}

// createNodeList lists the nodes of racks that are down last, so that they do not hide single failures.
function createNodeList(nodes) {
  if (nodes.length === 0) return [];
  const listed = nodes.toSorted((left, right) => left.rack.down - right.rack.down || getRank(left) - getRank(right)).slice(0, maxListedNodeCount);
  const table = createTable(["Node", "Rack", "Cohort", "State"], listed.map((node) => [node.name, node.rack.name, node.cohort, describeState(node)]));
  return nodes.length > listed.length ? [table, createNote(`and ${nodes.length - listed.length} more; use the filter`)] : [table];
}

// createRackSection shows the racks with failures first. It lists the nodes that match filter, or else those that are not up.
// A lost node also matches "down", as it does in the counts.
export function createRackSection(allRacks, filter) {
  const isSelected = (node) => [node.name, node.rack.name, node.cohort, node.state, hasFailed(node) ? "down" : ""]
    .some((text) => text.toLowerCase().includes(filter));
  const racks = allRacks
    .map((rack) => ({ ...rack, nodes: rack.nodes.map((node) => ({ ...node, rack })) }))
    .filter((rack) => rack.nodes.some(isSelected))
    .sort((left, right) => right.nodes.some(hasFailed) - left.nodes.some(hasFailed) || left.name.localeCompare(right.name, "en", { numeric: true }));
  if (racks.length === 0) return [createNote("No node matches.")];
  const nodes = racks.flatMap((rack) => rack.nodes).filter(isSelected);
  return [
    createLegend(nodes),
    createElement("div", "racks", ...racks.slice(0, maxRackCount).map(createRack)),
    ...(racks.length > maxRackCount ? [createNote(`and ${racks.length - maxRackCount} more racks; use the filter`)] : []),
    ...createNodeList(nodes.filter((node) => filter || node.state !== "up")),
  ];
}
