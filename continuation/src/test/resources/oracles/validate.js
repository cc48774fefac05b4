// Reads modules in hexadecimal, one on each line, and prints V8's verdict on each: "valid", or its complaint.
if (parseInt(process.versions.node) < 21) require('v8').setFlagsFromString('--experimental-wasm-relaxed-simd --experimental-wasm-extended-const');
for (const line of require('fs').readFileSync(0, 'latin1').trim().split('\n')) {
  try {
    new WebAssembly.Module(Buffer.from(line, 'hex'));
    console.log('valid');
  } catch (error) {
    console.log(JSON.stringify(error.message));
  }
}
