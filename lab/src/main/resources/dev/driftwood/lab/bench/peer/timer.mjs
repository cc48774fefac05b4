// Makes one thumbnail for each line of input, [source, output, side], as server.mjs does, and prints its CPU time in ms.

import fs from 'node:fs';
import readline from 'node:readline';
import sharp from 'sharp';

sharp.concurrency(1);
sharp.cache(false);

for await (const line of readline.createInterface({input: process.stdin})) {
  const [source, output, side] = JSON.parse(line);
  const original = fs.readFileSync(source);
  const start = process.cpuUsage();
  const result = await sharp(original, {autoOrient: true})
    .resize(side, side, {fit: 'inside', withoutEnlargement: true})
    .jpeg({quality: 85, optimiseCoding: false})
    .toBuffer();
  const {user, system} = process.cpuUsage(start);
  fs.writeFileSync(output, result);
  console.log((user + system) / 1000);
}
