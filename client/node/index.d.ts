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
