// Makes one thumbnail for each line of input, [source, output, side], as server.mjs does, and prints its CPU time in ms.

import fs from 'node:fs';
import readline from 'node:readline';
import sharp from 'sharp';

sharp.concurrency(1);
sharp.cache(false);

/** @type {Record<string, object>} The settings that match ours, by the output's extension. */
const SETTINGS = {
  jpg: {quality: 85, optimiseCoding: false},
  png: {},
  webp: {quality: 85, effort: 2},
  avif: {quality: 65, effort: 1, chromaSubsampling: '4:2:0'},
};

for await (const line of readline.createInterface({input: process.stdin})) {
  const [source, output, side] = JSON.parse(line);
  const original = fs.readFileSync(source);
  const format = output.split('.').pop();
  const start = process.cpuUsage();
  const result = await sharp(original, {autoOrient: true})
    .resize(side, side, {fit: 'inside', withoutEnlargement: true})
    .toFormat(format, SETTINGS[format])
    .toBuffer();
  const {user, system} = process.cpuUsage(start);
  fs.writeFileSync(output, result);
  console.log((user + system) / 1000);
}
