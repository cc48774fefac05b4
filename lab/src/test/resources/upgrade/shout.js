// Writes the text of "source" to "output" in capitals.
const text = driftwood.readText(driftwood.args.source).toUpperCase();
driftwood.write(driftwood.args.output, text);
console.log(text.length);
