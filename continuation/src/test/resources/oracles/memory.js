// Runs a module without imports on V8, and prints the memory that it leaves. Standard input has the module's length in
// four bytes, the module, and then what its memory starts with.
const input = require('fs').readFileSync(0);
const end = 4 + input.readUInt32BE(0);
const { exports: guest } = new WebAssembly.Instance(new WebAssembly.Module(input.subarray(4, end)));
const memory = new Uint8Array(guest.memory.buffer);
memory.set(input.subarray(end));
guest._start();
process.stdout.write(memory);
