// crypto.randomUUID exists only under HTTPS.
function newWorkflowId() {
  return `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
}

function workflowState({state, cancelling, wakes, error, result}) {
  const words = state !== "running" ? state : cancelling ? "cancelling" : Date.parse(wakes) > Date.now() ? `sleeps until ${new Date(wakes).toLocaleString([], {hour12: false})}` : state;
  const detail = error ? `${error.code}: ${error.message ?? ""}` : result ?? "";
  return html("div", {class: "outcome", title: detail}, html("span", {class: state === "failed" ? "bad" : ""}, words), " ", html("bdi", {class: "faint"}, detail));
}

function workflowButton({id, state, cancelling}) {
  const button = (label, method, ending) => html("button", {"data-method": method, "data-path": `/v1/workflows/${encodeURIComponent(id)}${ending}`}, label);
  return state === "failed" ? button("Retry", "POST", "/retry") : state === "running" && !cancelling ? button("Cancel", "DELETE", "") : "";
}

function workflowRow(workflow) {
  const {id, function: name, started, steps, children, children_ended: ended} = workflow;
  return [
    html("bdi", {title: id}, id), name, clockTime(started), count(steps),
    children ? html("div", {}, `${count(ended)} of ${count(children)}`, bar(ended / children, "ship")) : "", workflowState(workflow), workflowButton(workflow)];
}

function drawWorkflows({workflows, unreachable_shards: unreachable}) {
  show("#workflows", missingShards(unreachable),
    table(["Workflow", "Function", "Started", "Steps", "Children", "State", ""], workflows.map(workflowRow), "None is on record for this token"));
}
