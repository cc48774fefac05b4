// The globals that the runtime gives a function's script. docs/javascript.md describes them.
declare var driftwood: typeof import("../../functions/sdk/javascript/driftwood.js").driftwood;
declare var __driftwood_host: Record<string, (...parameters: any[]) => any>;

// Node.js has these from version 21 on.
interface JSON {
  isRawJSON?(value: unknown): boolean;
  rawJSON(text: string): unknown;
}

// Only `bench peers` installs it.
declare module "sharp";
