// Which hop leads to which. Each task of a fork branches off from its parent's last hop, and joins the parent's next.
function edges(trace) {
  const pairs = [], lastOfTask = new Map();
  let parent;
  for (const hop of trace) {
    const sources = hop.task ? [lastOfTask.get(hop.task) ?? parent] : lastOfTask.size ? [...lastOfTask.values()] : [parent];
    pairs.push(...sources.filter(Boolean).map(from => [from, hop]));
    if (hop.task) {
      lastOfTask.set(hop.task, hop);
    } else {
      lastOfTask.clear();
      parent = hop;
    }
  }
  return pairs;
}

// One lane for each node, with a track for each task that ran there. A dot is an effect, coloured by how it was served.
function timeline(trace) {
  const WIDTH = 1100, LEFT = 70, TRACK = 12, GAP = 6;
  const end = Math.max(1, ...trace.map(hop => hop.at_micros));
  const x = hop => LEFT + (WIDTH - LEFT - 20) * hop.at_micros / end;
  const lanes = new Map();
  let bottom = 0;
  for (const [node, hops] of Map.groupBy(trace, hop => hop.node)) {
    const tasks = [...new Set(hops.map(hop => hop.task))].sort((a, b) => a - b), height = TRACK * (tasks.length + 1);
    lanes.set(node, {tasks, height, top: bottom});
    bottom += height + GAP;
  }
  const y = ({node, task}) => lanes.get(node).top + TRACK * (lanes.get(node).tasks.indexOf(task) + 1);
  const isFork = (from, hop) => hop.task && !from.task;
  return svg("svg", {viewBox: `0 0 ${WIDTH} ${bottom + 16}`, role: "img", "aria-label": "Where the function ran, over time"},
    ...[...lanes].flatMap(([node, {top, height}]) => [
      svg("rect", {class: "band", x: 0, y: top, width: WIDTH, height}),
      svg("text", {x: 8, y: top + height / 2 + 4}, node)]),
    ...edges(trace).flatMap(([from, hop]) => [
      isFork(from, hop) ? "" : svg("line", {class: "local", x1: x(from), x2: x(hop), y1: y(from), y2: y(from)}),
      svg("line", {class: from.node === hop.node ? "branch" : "ship", x1: x(isFork(from, hop) ? from : hop), x2: x(hop), y1: y(from), y2: y(hop)})]),
    ...trace.map(hop => svg("circle", {class: hop.placement, cx: x(hop), cy: y(hop), r: 3},
      svg("title", {}, `${hop.task ? `task ${hop.task}: ` : ""}${hop.effect} ${hop.key} (${hop.placement})`))),
    svg("text", {x: LEFT, y: bottom + 10}, "0"),
    svg("text", {x: WIDTH, y: bottom + 10, "text-anchor": "end"}, millis(end)));
}

function drawJourney(record) {
  const hopRow = hop =>
    [millis(hop.at_micros), hop.task ? String(hop.task) : "", hop.effect, hop.key, hop.node, hop.placement, size(hop.continuation_bytes)];
  $("#journey").replaceChildren(
    html("p", {}, html("b", {}, record.function), ` ${record.state}${record.state === "pending" ? ` at ${clockTime(Date.now())}` : ""}`, record.error ? `: ${record.error.message}` : ""),
    record.trace.length ? html("div", {class: "scrolls"}, timeline(record.trace)) : "",
    html("div", {class: "scrolls short"},
      table(["At", "Task", "Effect", "Object", "Resumed on", "Placement", "Continuation"], record.trace.map(hopRow), "No effect is on record")),
    html("pre", {}, record.result ?? ""), html("pre", {class: "faint"}, record.log));
}
