/** Opens a socket to one copy and upgrades it to a stream. Only a copy that is serving agrees, or a relay. */

import { request, type IncomingMessage } from "node:http";
import { isIP, type Socket } from "node:net";
import * as tls from "node:tls";

import { isFailure, unsent, type Failure } from "./errors.js";
import { race } from "./race.js";

const CONNECT_MS = 5_000;
/** A copy holds a standby's request for this long. */
const STANDBY_MS = 20_000;
const MAX_RESPONSE_LENGTH = 64 << 10;

/** The scheme, host and port of a kernel's address or of a capability URL. */
export function origin(address: string): string {
  const text = address.includes("//") ? address.trim() : `http://${address.trim()}`;
  if (!/^https?:/i.test(text) || !URL.canParse(text)) {
    throw new TypeError("a kernel's address is http://HOST:PORT or https://HOST:PORT");
  }
  return new URL(text).origin;
}

export interface Ask {
  /** The copy holds its answer back until it serves in a later term than this. */
  after?: number;
  /** A follower carries the stream to the leader. */
  isRelayed?: boolean;
  /** Any other kernel refuses. */
  kernel?: string | undefined;
}

export interface Stream {
  address: string;
  term: number;
  isRelayed: boolean;
  /** The kernel's ID and then its copies' addresses, if it has copies. */
  copies: string[];
  /** When it was granted, if it takes ages. A kernel before 0.8 would refuse one. */
  openedMs: number | undefined;
  socket: Socket;
  /** A plain close would let the system go on sending, and a request that was given up would run later. */
  reset(): void;
}

export function dial(
  address: string,
  trust: tls.ConnectionOptions | undefined,
  { after, isRelayed = false, kernel }: Ask,
  signal: AbortSignal,
): Promise<Stream | Failure> {
  const url = new URL(address);
  const [host, isTls] = [url.hostname.replace(/^\[|\]$/g, ""), url.protocol === "https:"];
  const port = Number(url.port || (isTls ? 443 : 80));
  // Options that are no good must throw here, and not in an event.
  const secureContext = isTls ? (trust?.secureContext ?? tls.createSecureContext(trust)) : undefined;
  const servername = isIP(host) ? undefined : host;
  let secure: tls.TLSSocket | undefined;
  let reset: () => void;

  return new Promise((resolve) => {
    let isOver = false;
    const end = (result: Stream | Failure): void => {
      if (isOver) return;
      isOver = true;
      clearTimeout(timer);
      signal.removeEventListener("abort", giveUp);
      // Within the request's own event, that would have Node.js free its parser twice.
      if ("code" in result) queueMicrotask(() => reset());
      resolve(result);
    };
    const fail = (why: string): void =>
      end(
        secure?.authorizationError
          ? unsent("Unavailable", `cannot trust ${address}: ${why}`, false)
          : unsent("Unavailable", `cannot reach ${address}: ${why}`, true),
      );
    const onError = (error: NodeJS.ErrnoException): void => fail(error.message || String(error.code));
    const giveUp = (): void => fail("it did not answer in time");
    const timer = setTimeout(giveUp, CONNECT_MS + (after === undefined ? 0 : STANDBY_MS)).unref();
    signal.addEventListener("abort", giveUp);

    const headers = {
      host: url.host,
      connection: "upgrade",
      upgrade: "vatkeep-stream/1",
      "vatkeep-order": "method",
      "vatkeep-pulse": "1",
      "vatkeep-copies": kernel ?? "*",
    };
    const onConnect = (tcp: Socket): void => {
      let socket = tcp.on("error", onError);
      reset = (): void => {
        if (tcp.writable && socket.writable) tcp.resetAndDestroy();
        socket.destroy();
      };
      if (isTls)
        socket = secure = tls
          .connect({ host, servername, ...trust, secureContext, socket: tcp })
          .on("error", onError);
      request({
        createConnection: () => socket,
        path: after === undefined ? "/v1/stream" : `/v1/stream?after=${after}`,
        headers: isRelayed ? { ...headers, "vatkeep-relay": "1" } : headers,
      })
        .on("upgrade", ({ headers }) => {
          const copies = headers["vatkeep-copies"]?.toString().split(" ") ?? [];
          const term = Number(headers["vatkeep-term"] ?? 0);
          const openedMs = headers["vatkeep-age"] ? performance.now() : undefined;
          end({ address, term, isRelayed, copies, openedMs, socket, reset });
        })
        .on("response", (response) => {
          readRefusal(response).then(end, () => fail(`it is not a kernel: HTTP ${response.statusCode}`));
        })
        .on("error", onError)
        .end();
    };
    reset = race(host, port, onConnect, onError);
  });
}

async function readRefusal(response: IncomingMessage): Promise<Failure> {
  let text = "";
  for await (const part of response.setEncoding("utf8")) {
    text += part as string;
    if (text.length > MAX_RESPONSE_LENGTH) break;
  }
  const { error } = JSON.parse(text) as { error: unknown };
  if (!isFailure(error)) throw new TypeError("not a kernel's error");
  return error;
}
