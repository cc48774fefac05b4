// Prints what BigInts give at the edges of their limbs, which must be what Node prints.

const WIDTHS = [0, 1, 8, 31, 32, 33, 53, 63, 64, 65, 96, 128];
const magnitudes = WIDTHS.flatMap((bits) => [-1n, 0n, 1n].map((step) => 2n ** BigInt(bits) + step));
const values = [...magnitudes, 0xdeadbeefn].flatMap((magnitude) => [magnitude, -magnitude]);
const numbers = [...values.map(Number), 0.5, -0.5, -100.25, 1e300, -1e300, Infinity, -Infinity, NaN];

for (const value of values) {
  console.log(`${value}: ${WIDTHS.map((bits) => [BigInt.asUintN(bits, value), BigInt.asIntN(bits, value)])}`);
  console.log(numbers.map((number) => [value < number, value >= number, number < value].map(Number).join("")).join());
}
