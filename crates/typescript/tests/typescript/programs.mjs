// node programs.mjs SEED COUNT
//
// Prints the source of `run`, and generated programs with what it gives for each. They keep to what ES2023 defines
// exactly, and are well typed, since a vat traps on a TypeError.

function run(program) {
  const show = (it) => {
    if (typeof it === "string") return JSON.stringify(it);
    if (typeof it === "bigint") return `${it}n`;
    if (Object(it) !== it) return Object.is(it, -0) ? "-0" : String(it);
    return `${Array.isArray(it) ? it.length : ""}{${Object.entries(it).map(([key, part]) => `${show(key)}:${show(part)}`)}}`;
  };
  try {
    return show(new Function(`"use strict"; return ${program}`)());
  } catch (error) {
    return error.name;
  }
}

const words = (text) => text.trim().split(/\s+/);
const lines = (text) => text.raw[0].trim().split(/\s*(?:\n| ¦ )\s*/);
const between = (left, operators, right) => words(operators).map((it) => `${left} ${it} ${right}`);

/** In a form, `#` and a letter stand for an expression of that kind. Each kind has its leaves, and then its other forms. */
const KINDS = {
  // A small count or index.
  i: [words("0 1 2 3 5 8 17 31 32 33 63 64 65 -1 -2 -33")],
  // A radix.
  x: [words("2 3 8 10 16 36")],
  r: [words(String.raw`/a/g /\d+/g /(\w)(\w)?/ /^\s*|\s*$/g /(?<n>[a-z])\1*/gi /./gsu /(?<=\d)(?=(\d{3})+$)/g /\p{L}/gu /\b/g /[^\x00-\x7f]/g /b*?/y`)],
  n: [
    words(`0 -0 1 -1 2 7 -100 0.1 0.5 -0.5 1.005 2.5 -2.5 -1234.5678 255 65536 2147483647 2147483648 -2147483648 -2147483649
      4294967295 4294967296 -3e9 9007199254740991 -9007199254740991 9007199254740992 -9223372036854775808 1e21 1e-7 5e-324
      1.7976931348623157e308 0.49999999999999994 NaN Infinity -Infinity @ -@ @.@ -@.@ @e-9 Number(1n<<@n%1024n) 1/Number(1n<<@n%1024n)`),
    [
      ...between("#n", "+ - * / % & | ^ << >> >>>", "#n"),
      ...words("abs ceil floor round trunc sign sqrt fround clz32").map((it) => `Math.${it}(#n)`),
      ...lines`-#n ¦ ~#n ¦ +#s ¦ Number(#v) ¦ Number(#b) ¦ parseInt(#s) ¦ parseFloat(#s) ¦ Math.imul(#n, #n)
        Math.min(#n, #n) ¦ Math.max(#n, #n) ¦ #s.length ¦ #s.indexOf(#s, #i) ¦ #s.lastIndexOf(#s) ¦ #s.charCodeAt(#i)
        #s.search(#r) ¦ #a.indexOf(#v) ¦ #a.lastIndexOf(#v) ¦ new Set(#a).size ¦ new Date(#n).getUTCDay()
        Date.UTC(2000 + #i, #i, #i, #i) ¦ new Date(#n).setUTCMonth(#i) ¦ Date.parse(new Date(#n).toISOString())
        new Int16Array([#n])[0] ¦ new Uint8ClampedArray([#n])[0] ¦ new Float32Array([#n])[0]
        ((n) => { n++; return n })(#n) ¦ ((n) => --n)(#n)
        ((n) => { let sum = #n; for (let i = 0; i < 3; i++) sum += n; return sum })(#n)`,
    ],
  ],
  b: [
    words(`0n 1n -1n 2n 10n -100n 2147483647n 2147483648n -2147483648n -2147483649n 4294967295n 4294967296n -4294967296n
      9007199254740993n -9007199254740993n 9223372036854775807n -9223372036854775808n 18446744073709551615n
      18446744073709551616n 2n**127n -(2n**127n) @n -@n @@n -@@@n`),
    [
      ...between("#b", "+ - * / % & | ^", "#b"),
      ...between("#b", "<< >>", "BigInt(#i)"),
      ...lines`-#b ¦ ~#b ¦ #b ** BigInt(#i % 4) ¦ BigInt(#n) ¦ BigInt(#s) ¦ BigInt.asIntN(#i, #b) ¦ BigInt.asUintN(#i, #b)
        new BigInt64Array([#b])[0] ¦ new BigUint64Array([#b])[0] ¦ ((n) => { n++; return n })(#b) ¦ ((n) => --n)(#b)
        ((n) => { let sum = #b; for (let i = 0n; i < 3; i++) sum += n * i; return sum })(#b)`,
    ],
  ],
  s: [
    lines`"" ¦ "a" ¦ "ab" ¦ "Ab c" ¦ " 12 " ¦ "-0" ¦ "1e3" ¦ "0x1f" ¦ "1_0" ¦ "@" ¦ "-@.@" ¦ "é" ¦ "e\u0301" ¦ "ßİΣ" ¦ "😀" ¦ "\ud83d"
      "\0\n" ¦ "$&$1" ¦ "\ufeffa\u00a0" ¦ "a".repeat(600) ¦ "a" + "a".repeat(599) ¦ "é".repeat(513) + "😀"
      " " + "9007199254740993".padStart(600) ¦ "constructor"`,
    [
      ...words("trim trimEnd toUpperCase toLowerCase normalize").map((it) => `#s.${it}()`),
      ...words("slice substring substr").map((it) => `#s.${it}(#i, #i)`),
      ...words("toFixed toPrecision toExponential").map((it) => `#n.${it}(#i)`),
      "`${#v}:${#s}`",
      ...lines`#s + #v ¦ #v + #s ¦ String(#n) ¦ String(#b) ¦ #b.toString(#x) ¦ (#n | 0).toString(#x) ¦ typeof #v ¦ #s.padStart(#i, #s)
        #s.repeat(#i % 3) ¦ #s.normalize("NFKD") ¦ #s.slice(0, 20).replace(#r, #s) ¦ #s.slice(0, 20).replaceAll(#s, #s)
        #a.join(#s.slice(0, 2)) ¦ JSON.stringify([#n, { [#s]: #s }], null, #i) ¦ encodeURIComponent(#s) ¦ new Date(#n).toISOString()
        ((s) => { let all = #s; for (let i = 0; i < 3; i++) all += s; return all })(#s)`,
    ],
  ],
  t: [
    words("true false"),
    [
      ...["#v #v", "#b #n", "#n #b", "#s #s", "#b #s", "#b #b"].flatMap((it) => between(words(it)[0], "< <= > >= == != ===", words(it)[1])),
      ...lines`!#v ¦ Object.is(#v, #v) ¦ #a.includes(#v) ¦ #s.startsWith(#s) ¦ #s.endsWith(#s) ¦ #r.test(#s) ¦ #s in { [#s]: 1 }
        Number.isSafeInteger(#n) ¦ ((n, m) => new Set([n]).has(n + m - m))(#b, #b) ¦ ((n, m) => new Set([n]).has(n + m - m))(#n, #n)
        ((a, b) => a + b == [a, b].join(""))(#s, #s) ¦ ((a, b) => new Map([[a + b, 1]]).has([a, b].join("")))(#s, #s)
        ((it) => { switch (it) { case #v: return true; default: return false } })(#v)`,
    ],
  ],
  a: [
    lines`[] ¦ [3, 10, 2] ¦ [1n, "1", 1, null, undefined] ¦ [NaN, -0, , 0]`,
    lines`[#v, #v, #v] ¦ [...#a, #v] ¦ #a.concat(#a) ¦ #a.slice(#i, #i) ¦ #a.splice(#i, #i) ¦ #a.splice(#i) ¦ #a.toSpliced(#i, #i, #v) ¦ #a.sort()
      #a.toReversed() ¦ #a.with(#i, #v) ¦ #a.fill(#v, #i) ¦ #a.copyWithin(#i, #i) ¦ #a.filter(Boolean) ¦ [#a, #a].flat()
      [#b, #b, #n || 0, #n || 0].sort((a, b) => (a < b ? -1 : a > b ? 1 : 0)) ¦ [...new Set(#a)] ¦ [...#s.slice(0, 9)]
      #s.split(#s, 9) ¦ #s.slice(0, 20).split(#r) ¦ [...(#s.slice(0, 20).match(#r) ?? [])] ¦ Object.keys({ [#v]: 1, [#v]: 2, [#i]: 3 })
      (([a = #v, , ...rest]) => [...rest, a])(#a) ¦ [...(function* () { try { yield* #a } finally { yield #v } })()]
      JSON.parse(JSON.stringify([#n, #s]))`,
  ],
  v: [words("#n #b #s #t null undefined"), lines`#n ¦ #b ¦ #s ¦ #t ¦ #a.at(#i) ¦ #s[#i] ¦ #v ?? #v ¦ #v || #v ¦ #t ? #v : #v`],
};

let [state, count] = process.argv.slice(2).map(Number);
const below = (limit) => (state = (state * 48271) % 2147483647) % limit;
const pick = (all) => all[below(all.length)];

/** `@` stands for up to nine digits. */
function expression(kind, depth) {
  const [leaves, others = leaves] = KINDS[kind];
  const form = pick(depth > 0 ? others : leaves).replaceAll("@", () => 1 + below(10 ** (1 + below(9))));
  return `(${form.replace(/#(\w)/g, (_, kind) => expression(kind, depth - 1 - below(2)))})`;
}

const programs = Array.from({ length: count }, () => expression(pick("nbstta"), 1 + below(4)));
console.log(JSON.stringify([String(run), programs.map((program) => [program, run(program)])]));
