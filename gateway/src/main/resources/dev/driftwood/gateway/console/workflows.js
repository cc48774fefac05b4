const SHOWN_WORKFLOWS = 50;

// A click this soon after the rows have moved was aimed at another.
const SETTLING_MS = 600;

/** @typedef {Record<string, any>} Workflow as the API gives it */

/** @type {Workflow[]} */
let shownWorkflows = [];
let rowsMovedAt = -Infinity, workflowPages = 4;

// crypto.randomUUID exists only under HTTPS.
function newWorkflowId() {
  return `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
}

/**
 * The newest page, and from the following ones those that somebody may still want to cancel or retry.
 * @param {(path: string) => Promise<any>} ask
 */
async function loadWorkflows(ask) {
  const path = `/v1/workflows?limit=${SHOWN_WORKFLOWS}`, all = await ask(path);
  all.hasOlder = Boolean(all.next);
  for (let pages = 1; all.next && pages < workflowPages; pages++) {
    const older = await ask(`${path}&from=${encodeURIComponent(all.next)}`);
    all.workflows.push(...older.workflows.filter(({state}) => state === "running" || state === "failed"));
    all.unreachable_shards = Math.max(all.unreachable_shards, older.unreachable_shards);
    all.next = older.next;
  }
  if (all.unreachable_shards && !all.workflows.length) throw new Error(`${all.unreachable_shards} shards did not answer, so the workflows are unknown.`);
  return all;
}

/** @param {Workflow} workflow */
function workflowState({state, cancelling, wakes, error, result}) {
  const words = state !== "running" ? state : cancelling ? "cancelling"
    : Date.parse(wakes) > Date.now() ? `sleeps until ${new Date(wakes).toLocaleString([], {hour12: false})}` : state;
  const detail = state === "failed" ? `${error.code}: ${error.message ?? ""}` : result ?? "";
  return html("div", {class: state === "failed" ? "outcome whole" : "outcome", title: detail},
    html("span", {class: state === "failed" ? "bad" : ""}, words), " ", html("bdi", {class: "faint"}, detail));
}

/** @param {Workflow} workflow */
function workflowButton({id, run, state, cancelling}) {
  const button = (label, method, ending) =>
    html("button", {"data-method": method, "data-path": `/v1/workflows/${encodeURIComponent(id)}${ending}`, "data-id": id, "data-run": run}, label);
  return state === "failed" ? button("Retry", "POST", "/retry") : state === "running" && !cancelling ? button("Cancel", "DELETE", "") : "";
}

/** @param {Workflow} workflow */
function workflowChildren({children, children_ended: ended, children_failed: failed}) {
  if (!children) return "";
  return html("div", {}, `${count(ended - failed)} of ${count(children)}`, bar((ended - failed) / children, "ship"),
    failed ? html("span", {class: "bad"}, `${count(failed)} failed or cancelled`) : "");
}

/** @param {Workflow} workflow */
function workflowRow(workflow) {
  const {id, function: name, started, steps} = workflow, given = JSON.stringify(workflow.arguments);
  return [
    workflowButton(workflow), html("div", {class: "whole id"}, html("bdi", {}, id), html("bdi", {class: "faint", title: given}, given)),
    name, clockTime(started), count(steps), workflowChildren(workflow), workflowState(workflow)];
}

function drawWorkflows({workflows, unreachable_shards: unreachable, hasOlder, next}) {
  if (shownWorkflows.some(({id}, place) => workflows[place]?.id !== id)) rowsMovedAt = performance.now();
  shownWorkflows = workflows;
  show("#workflows", missingShards(unreachable),
    table(["", "Workflow", "Function", "Started", "Steps", "Children", "State"], workflows.map(workflowRow), "None is on record for this token"));
  $("#older-workflows").hidden = !hasOlder;
  $("#older-workflows button").hidden = !next;
}

/**
 * Asks first, since a cancel is final. The question names the run whose button was pressed, wherever its row goes meanwhile.
 * @param {string} id
 * @returns {Promise<boolean>}
 */
function confirmCancel(id) {
  const dialog = $("#cancel-workflow"), workflow = shownWorkflows.find(each => each.id === id);
  $("#cancel-workflow bdi").textContent = `${id}, which runs ${workflow?.function} with ${JSON.stringify(workflow?.arguments).slice(0, 300)}`;
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise(resolve => dialog.onclose = () => resolve(dialog.returnValue === "cancel"));
}

/**
 * Whether a pointer's click may have been meant for what was in that spot a moment ago. A key's has no count.
 * @param {MouseEvent} click
 */
const isSlip = click => click.detail > 1 || (click.detail === 1 && performance.now() - rowsMovedAt < SETTLING_MS);
