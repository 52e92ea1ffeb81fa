import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import dns from "node:dns";
import { once } from "node:events";
import { createServer, get } from "node:http";
import * as https from "node:https";
import { Socket } from "node:net";
import { test } from "node:test";

import { dial } from "../dist/dial.js";

const words = "req -x509 -newkey ed25519 -nodes -keyout - -subj /CN=bank.test".split(" ");
const pem = execFileSync("openssl", words, { stdio: "pipe" });

async function listening(context, server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return server.address().port;
}

/** Dials a name with these addresses, of which 127.0.0.1 has a server that does `answer`. */
async function dialUnderTls(context, addresses, answer) {
  const { lookup } = dns;
  const found = addresses.map((address) => ({ address, family: 4 }));
  context.mock.method(dns, "lookup", (name, options, done) =>
    name === "bank.test" ? queueMicrotask(() => done(null, found)) : lookup(name, options, done),
  );
  const server = https.createServer({ key: pem, cert: pem });
  server.on("upgrade", (_, socket) => answer(socket.on("error", () => {})));
  const address = `https://bank.test:${await listening(context, server)}`;
  return dial(address, { ca: pem }, {}, new AbortController().signal);
}

function upgrade(socket) {
  socket.end(
    "HTTP/1.1 101 OK\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\nVatkeep-Term: 7\r\n\r\n",
  );
}

test("a copy that hangs up under TLS leaves the program's other connections alone", async (context) => {
  const failure = await dialUnderTls(context, ["127.0.0.1"], (socket) => socket.end());
  assert.equal(failure.code, "Unavailable");

  const shop = createServer((_, response) => response.end());
  const url = `http://127.0.0.1:${await listening(context, shop)}`;
  const visits = Array.from({ length: 8 }, () => once(get(url, { agent: false }), "response"));
  for (const [response] of await Promise.all(visits)) assert.equal(response.resume().statusCode, 200);
});

test("a name whose first address is refused is reached under TLS", async (context) => {
  const stream = await dialUnderTls(context, ["127.0.0.2", "127.0.0.1"], upgrade);
  assert.equal(stream.term, 7);
  stream.reset();
});

test("a distant address is still awaited while the next ones are tried", async (context) => {
  // Only the handle sees the attempts that Node.js makes by itself.
  const probe = new Socket()
    .on("error", () => {})
    .connect(await listening(context, createServer()), "127.0.0.1");
  const handle = Object.getPrototypeOf(probe._handle);
  probe.destroy();
  const begin = handle.connect;
  context.mock.method(handle, "connect", function (request, address, port) {
    const { oncomplete } = request;
    if (address === "127.0.0.1") {
      request.oncomplete = (...outcome) => setTimeout(() => oncomplete(...outcome), 600);
    }
    return begin.call(this, request, address, port);
  });
  const stream = await dialUnderTls(context, ["127.0.0.1", "127.0.0.2"], upgrade);
  assert.equal(stream.term, 7);
  stream.reset();
});
