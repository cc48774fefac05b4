// A function: it shows an upload to the moderation service, and prints the verdict. The upload goes there straight from its holder.
const reply = driftwood.fetch(driftwood.setting("moderator"), {
  method: "POST",
  headers: { Authorization: ["Bearer ", driftwood.secret("gallery-moderator")] },
  body: driftwood.open(driftwood.args.source),
});
if (!reply.ok) driftwood.fail("moderator_failed", `the moderation service answered ${reply.status}`);
console.log({ allowed: reply.json().allowed === true });
