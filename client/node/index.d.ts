/** An accepted invocation. After "failed" it has written nothing, unless its code is "writes_lost". */
export interface Invocation {
  id: string;
  state: "succeeded" | "failed" | "pending";
  result: string | null;
  log: string | null;
  /** Null once it has succeeded, unless it has a notice. */
  arguments: unknown;
  sent: string;
  /** Null for the cluster's owner. */
  access_key: string | null;
  /** One for each object that it changed. Only an append has a size, which is that of the version that it made. */
  writes: { key: string; version: number; size?: number }[];
  error: { code: string; message: string } | null;
  trace: { effect: string; key: string; node: string; placement: "local" | "ship" | "pull"; continuation_bytes: number }[];
}

/** A workflow, as a node last told of it. Whatever its end, it keeps what its steps have committed. */
export interface Workflow {
  id: string;
  function: string;
  state: "running" | "succeeded" | "failed" | "cancelled";
  /** Its own committed steps. The next two count the children of its children too. */
  steps: number;
  children: number;
  children_ended: number;
  children_failed: number;
  run: string;
  cancelling: boolean;
  /** When its sleep ends. */
  wakes: string | null;
  result: string | null;
  log: string | null;
  error: { code: string; message: string } | null;
  arguments: unknown;
  started: string;
  ended: string | null;
}

export class DriftwoodClient {
  /**
   * timeoutMs is how long each call goes on resending and waiting. Calls in the background give way to all others.
   * With notify, each call's record is posted to that URL once it has ended.
   */
  constructor(options: { nodes: (string | URL)[]; token: string; timeoutMs?: number; background?: boolean; notify?: string | URL });
  /** Save it before the call, to resend after a crash. */
  newId(args?: object): string;
  /** Runs the function once, and resolves when it has succeeded or failed. */
  invoke(name: string, args?: object, id?: string): Promise<Invocation>;
  /** Resolves as soon as the invocation is accepted. */
  submit(name: string, args?: object, id?: string): Promise<Invocation>;
  /** Resolves when an accepted invocation has succeeded or failed. */
  wait(id: string): Promise<Invocation>;
  /** Resolves to undefined if it has not been accepted, or its record has expired. */
  find(id: string): Promise<Invocation | undefined>;

  /** Resolves as soon as it is accepted. Starts with one id are one workflow. It gives way to other calls, unless it is in the foreground. */
  startWorkflow(name: string, args?: object, options?: { id?: string; foreground?: boolean }): Promise<Workflow>;
  findWorkflow(id: string): Promise<Workflow | undefined>;
  /** Resolves when it has ended, however long that takes. timeoutMs bounds only each look at it. */
  waitForWorkflow(id: string, onProgress?: (workflow: Workflow) => void): Promise<Workflow>;
  /** The workflow may still be cancelling when this resolves. */
  cancelWorkflow(id: string): Promise<Workflow>;
  /** Resumes a failed workflow from its last checkpoint. */
  retryWorkflow(id: string): Promise<Workflow>;
  /** The newest first. For the following page, pass `next` as `from`. */
  listWorkflows(filter?: { state?: Workflow["state"]; function?: string; limit?: number; from?: string | null }): Promise<{ workflows: Workflow[]; next: string | null; unreachable_shards: number }>;
}

export class RenditionSigner {
  constructor(key: { accessKey: string; secretKey: string });
  /** A path and a query, to be put after the address of any node or of a CDN. The source is BUCKET/KEY. */
  sign(name: string, source: string, options?: object, expires?: Date): string;
}

export class RefusedError extends Error {
  status: number;
  code: string;
}

export class OutcomeUnknownError extends Error {
  id: string;
}
