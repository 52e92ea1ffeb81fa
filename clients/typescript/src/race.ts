/**
 * Connects to whichever of a name's addresses answers first.
 *
 * `net.connect` gives up each attempt as it begins the next, so it never reaches a distant address that is not the last.
 */

import dns from "node:dns";
import { connect, type Socket } from "node:net";

const HEAD_START_MS = 100;
// A standby writes nothing while it waits, so only a probe draws a reset from a machine that has rebooted.
const OPTIONS = { noDelay: true, keepAlive: true, keepAliveInitialDelay: 1000 };

/** Calls one of the two, once, unless it is stopped first. Returns what stops it. */
export function race(
  host: string,
  port: number,
  onConnect: (socket: Socket) => void,
  onError: (error: NodeJS.ErrnoException) => void,
): () => void {
  const trying = new Set<Socket>();
  let untried: string[] = [];
  let timer: NodeJS.Timeout | undefined;
  let isStopped = false;
  const stop = (): void => {
    isStopped = true;
    clearTimeout(timer);
    for (const socket of trying) socket.destroy();
  };
  const tryNext = (): void => {
    clearTimeout(timer);
    const address = untried.shift();
    if (address === undefined) return;
    const socket = connect({ host: address, port, ...OPTIONS }).unref();
    const fail = (error: Error): void => {
      trying.delete(socket);
      if (isStopped) return;
      tryNext();
      if (trying.size === 0) onError(error);
    };
    trying.add(socket);
    socket.once("error", fail).once("connect", () => {
      trying.delete(socket);
      stop();
      onConnect(socket.off("error", fail));
    });
    timer = setTimeout(tryNext, HEAD_START_MS).unref();
  };
  dns.lookup(host, { all: true }, (error, found) => {
    if (isStopped) return;
    if (error) return onError(error);
    untried = found.map(({ address }) => address);
    tryNext();
  });
  return stop;
}
