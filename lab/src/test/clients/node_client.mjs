// Drives the Node.js client for ClientLibrariesTest. Reads one JSON job on standard input, and prints what came of it.
import { text } from "node:stream/consumers";
import { DriftwoodClient, RenditionSigner } from "../../../../client/node/index.js";

const job = JSON.parse(await text(process.stdin));
if (job.sign) {
  const { source, options, expires } = job.sign;
  console.log(new RenditionSigner(job.sign).sign("thumbnail", source, options, expires && new Date(1000 * expires)));
} else {
  const client = new DriftwoodClient(job);
  const endings = job.calls.map((args, n) =>
    (n % 2 === 0 ? client.invoke(job.name, args, job.id) : client.submit(job.name, args, job.id).then(({ id }) => client.wait(id))).then(
      ({ id, state }) => `${state} ${id}`,
      (error) => `${error.name.replace("Error", "")} ${error.id ?? error.status}`,
    ),
  );
  console.log((await Promise.all(endings)).join("\n"));
}
