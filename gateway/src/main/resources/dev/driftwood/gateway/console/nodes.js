// Beyond this many, each node is a small square, and its figures are in its tooltip.
const MAX_NODE_CARDS = 48;
const MAX_PROBLEMS = 8;
const MAX_BUCKETS = 10;
const HOUR_MS = 3_600_000;

const earlierReadings = new Map();

// The share of a node's cores that it used between its last two readings. The same reading may come twice.
function busyShare(now) {
  const before = earlierReadings.get(now.name);
  if (before?.clock_millis === now.clock_millis) return before.busy;
  const elapsed = now.clock_millis - before?.clock_millis, hasRestarted = !(elapsed > 0 && elapsed < now.uptime_millis);
  const busy = hasRestarted ? NaN : (now.cpu_millis - before.cpu_millis) / elapsed / now.cores;
  earlierReadings.set(now.name, {...now, busy});
  return busy;
}

// Why a node is not ready: in its own words if it answers, and otherwise as the cluster sees it.
function problemOf(node, now) {
  if (node.waiting_for.length) return `Does not vote until these witnesses answer: ${node.waiting_for.join(", ")}`;
  if (now?.not_ready) return now.not_ready.message;
  if (now && node.state === "behind") return "Lacks some of its shards' data. It is fetching what it missed, or has no room for it.";
  if (now) return undefined;
  if (node.state === "drained") return undefined;
  if (node.state === "lost") return "Given up as lost. Its replicas are rebuilt on other nodes.";
  if (node.state === "starved") return "Gets so little CPU that it does nothing but consensus.";
  return "Does not answer. It is stopped, paused or cut off.";
}

function drawNode({node, now, problem}, isCompact) {
  const busy = now ? busyShare(now) : NaN;
  const state = now?.not_ready?.reason.replaceAll("_", " ") ?? (!now && node.state === "up" ? "silent" : node.state);
  const load = !now ? "no answer" : `${isNaN(busy) ? "…" : Math.round(100 * busy)}% CPU, ${now.attempts} attempts`;
  const holds = node.role === "storage" ? `${node.replicas} replicas, ${now ? `leads ${now.led_shards}` : "out of reach"}` : "compute";
  const machine = now ? `${now.release}, ${size(now.disk_free_bytes)} of ${size(now.disk_size_bytes)} free` : "";
  const health = problem ? "failing" : node.state === "up" ? "healthy" : "";
  return isCompact
    ? html("span", {class: `square ${health}`, title: `${node.name}: ${state}, ${load}, ${holds}. ${machine}`,
      style: `--busy: ${Math.min(busy || 0, 1)}`})
    : html("div", {class: `node ${health}`}, row(html("b", {}, node.name), state), bar(busy), html("div", {}, load), faint(holds),
      faint(machine));
}

function drawProblems(nodes) {
  // Those that do not answer come first, since the others' problems often follow from that.
  const troubled = nodes.filter(({problem}) => problem).sort((a, b) => Number(Boolean(a.now)) - Number(Boolean(b.now)));
  const groups = [...Map.groupBy(troubled, ({problem}) => problem)];
  $("#problems").hidden = !groups.length;
  $("#problem-list").replaceChildren(
    ...groups.slice(0, MAX_PROBLEMS).map(([problem, group]) =>
      html("p", {}, html("b", {}, someNames(group.map(({node}) => node.name))), ": ", problem)),
    groups.length > MAX_PROBLEMS ? faint("Run driftwood status for the rest.") : "");
}

// The failure detector takes a few seconds to suspect a node, and until then the cluster's own figures count on it.
function drawSummary(cluster, nodes) {
  const silent = nodes.filter(({node, now}) => !now && node.state === "up").map(({node}) => node.name);
  const state = cluster.settled && !silent.length ? "settled" : `not settled${cluster.moving ? `, ${cluster.moving} groups moving` : ""}`;
  const isDown = cluster.availability.shards < cluster.shards;
  const data = silent.length && !isDown ? `No answer from ${someNames(silent)}, so some shards may be unavailable.` : cluster.availability.message;
  const lostFiles = Math.max(0, ...cluster.nodes.map(node => node.lost_files));
  show("#summary", `${nodes.length} nodes, ${state}. `, html("span", {class: isDown || silent.length ? "bad" : ""}, data),
    lostFiles ? html("span", {class: "bad"}, ` Lost files: ${lostFiles} or more. Run driftwood status.`) : "",
    cluster.nodes.some(node => node.state === "waiting") ? " Nodes wait for their witnesses: run driftwood status." : "");
}

// Counts are in the nodes' memories, so they lack what a node did before it started, and all that an absent one did.
function drawGaps(nodes) {
  const names = condition => someNames(nodes.filter(condition).map(({node}) => node.name));
  const young = names(({now}) => now?.uptime_millis < HOUR_MS), absent = names(({now, problem}) => !now && problem);
  const youngest = Math.min(...nodes.map(({now}) => now?.uptime_millis ?? Infinity));
  $("#restarted").textContent = young && `Counts begin when a node starts, and ${young} started within the hour, the last ${duration(youngest)} ago.`;
  for (const note of document.querySelectorAll(".absent")) note.textContent = absent && `The figures of ${absent} are missing.`;
}

function drawCluster(cluster, activity) {
  const answers = new Map(activity.nodes.map(now => [now.name, now]));
  const nodes = cluster.nodes.map(node => ({node, now: answers.get(node.name), problem: problemOf(node, answers.get(node.name))}));
  const isCompact = nodes.length > MAX_NODE_CARDS;
  const racks = [...Map.groupBy(nodes, ({node}) => node.rack)].sort(([a], [b]) => a.localeCompare(b, undefined, {numeric: true}));
  $("#racks").replaceChildren(...racks.map(([rack, members]) =>
    html("div", {}, html("h3", {}, `rack ${rack}`), ...members.map(member => drawNode(member, isCompact)))));
  drawSummary(cluster, nodes);
  drawGaps(nodes);
  drawProblems(nodes);
}

/**
 * Only leaders count, so the last whole figures stay while some shards have none.
 * @param {{bucket_bytes: Record<string, number>}} activity
 * @param {boolean} isWhole
 */
function drawBuckets({bucket_bytes: bucketBytes}, isWhole) {
  $("#buckets-unknown").textContent = isWhole ? "" : "Their present sizes are unknown while some shards are unavailable.";
  if (!isWhole) return;
  const buckets = Object.entries(bucketBytes).sort(([, a], [, b]) => b - a).slice(0, MAX_BUCKETS);
  $("#buckets").replaceChildren(...buckets.flatMap(([name, bytes]) => [row(name, size(bytes)), bar(bytes / buckets[0][1])]));
}

function drawTraffic({nodes, hot_objects: hot}) {
  const total = field => nodes.reduce((sum, node) => sum + node[field], 0);
  const shipped = total("shipped_bytes"), pulled = total("pulled_bytes"), most = Math.max(shipped, pulled);
  $("#moved").replaceChildren(
    row("Continuations shipped to their data", size(shipped)), bar(shipped / most, "ship"),
    row("Objects pulled, for functions, downloads and repair", size(pulled)), bar(pulled / most, "pull"));
  $("#hot").replaceChildren(
    ...hot.flatMap(({key, reads_per_second: rate}) => [row(key, rate.toFixed(1)), bar(rate / hot[0].reads_per_second)]),
    html("div", {class: "faint"}, hot.length ? "Reads a second, by functions" : "No object is hot now"));
}
