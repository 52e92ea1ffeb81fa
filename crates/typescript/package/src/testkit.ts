/** Tests vats on real kernel processes. It runs `vatkeep`, or the program that `VATKEEP` names. */

import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Client, encode, Ref, type RefTo, type Remote } from "vatkeep";

const PROGRAM = process.env.VATKEEP ?? "vatkeep";
const POLL_MS = 20;

/** A kernel, as `vatkeep up --json` prints it. */
interface Listed {
  id: string;
  dir: string;
  clients: string;
  pid: number;
}

const hasEnded = (child: ChildProcess): boolean => child.exitCode !== null || child.signalCode !== null;

async function end(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  if (hasEnded(child)) return;
  child.kill(signal);
  await once(child, "exit");
}

/** Starts a command that keeps running, but not past this process. `errors` settles as it ends. */
async function launch(
  ...args: string[]
): Promise<{ child: ChildProcess; lines: AsyncIterable<string>; errors: Promise<string> }> {
  const child = spawn(PROGRAM, args, { stdio: ["ignore", "pipe", "pipe"] });
  await once(child, "spawn").catch((cause: unknown) => {
    throw new Error(`cannot run ${PROGRAM}; put vatkeep on the PATH, or its path in VATKEEP`, { cause });
  });
  const stop = (): void => void child.kill();
  process.on("exit", stop);
  child.on("exit", () => process.off("exit", stop));
  return { child, lines: createInterface(child.stdout), errors: text(child.stderr) };
}

function isAlive(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

export class Kernel {
  readonly client: Client;
  readonly #listed: Listed;
  /** Its process after a restart. */
  #child?: ChildProcess;
  #isDown = false;

  constructor(listed: Listed) {
    this.#listed = listed;
    this.client = new Client(listed.clients);
  }

  /** Runs an operator's command, such as `("vat", "logs")`, and gives what it prints. */
  command(...args: string[]): Promise<string> {
    return new Promise((resolve, reject) => {
      execFile(PROGRAM, ["-d", this.#listed.dir, ...args], (error, output, errors) =>
        error ? reject(new Error(errors.trim() || error.message)) : resolve(output.trim()),
      );
    });
  }

  #install(verb: string, name: string, file: string | URL, args: unknown[]): Promise<string> {
    return this.command(
      "vat",
      verb,
      name,
      file instanceof URL ? fileURLToPath(file) : file,
      "--",
      ...args.map(encode),
    );
  }

  /** Starts a vat whose root is a `T`. `file` is as for `vatkeep vat deploy`. */
  async deploy<T>(name: string, file: string | URL, ...args: unknown[]): Promise<RefTo<T>> {
    return new Ref(await this.#install("deploy", name, file, args));
  }

  async upgrade(name: string, file: string | URL, ...args: unknown[]): Promise<void> {
    await this.#install("upgrade", name, file, args);
  }

  /** The methods of an object whose reference this kernel gave. A call outlasts a crash. */
  object<T>(ref: RefTo<T>): Remote<T> {
    return this.client.object(ref);
  }

  /** A reference that is good at this kernel, for one that `from` gave. */
  async import<T>(from: Kernel, ref: RefTo<T>): Promise<RefTo<T>> {
    return new Ref(await this.command("ref", "import", await from.command("ref", "share", ref.token)));
  }

  /** The address of its vat of that name, for `granted`. */
  addressOf(vat: string): string {
    return `${this.#listed.id}/${vat}`;
  }

  /** Kills its process, which loses whatever it had not committed. */
  async crash(): Promise<void> {
    if (this.#isDown) return;
    this.#isDown = true;
    if (this.#child) return end(this.#child, "SIGKILL");
    if (isAlive(this.#listed.pid)) process.kill(this.#listed.pid, "SIGKILL");
    while (isAlive(this.#listed.pid)) await sleep(POLL_MS);
  }

  /** Crashes it, unless it is down, and starts it again on its disk. */
  async restart(): Promise<void> {
    await this.crash();
    const { child, errors } = await launch("run", this.#listed.dir);
    this.#child = child;
    this.#isDown = false;
    while ((await this.command("vat", "list").catch(() => undefined)) === undefined) {
      if (hasEnded(child)) throw new Error(`the kernel did not start: ${await errors}`);
      await sleep(POLL_MS);
    }
  }
}

type Many<Count extends number, All extends Kernel[] = []> = number extends Count
  ? Kernel[]
  : All["length"] extends Count
    ? All
    : Many<Count, [...All, Kernel]>;

export interface World<Count extends number> {
  kernels: Many<Count>;
  /** Ends the kernels, and deletes their disks. */
  stop: () => Promise<void>;
}

/** Starts kernels that can reach each other, in a temporary folder. Their first deploy compiles the engine, so let tests share a world. */
export async function startWorld<Count extends number>(count: Count): Promise<World<Count>> {
  const folder = await mkdtemp(join(tmpdir(), "vatkeep-"));
  const remove = (): Promise<void> => rm(folder, { recursive: true });
  try {
    // `up` reserves the kernels' ports until its last kernel has ended, so it gets one that no test can crash.
    const { child, lines, errors } = await launch("--json", "up", folder, "--kernels", String(count + 1));
    for await (const line of lines) {
      const kernels = (JSON.parse(line) as { kernels: Listed[] }).kernels
        .slice(0, count)
        .map((listed) => new Kernel(listed));
      const stop = async (): Promise<void> => {
        kernels.forEach((kernel) => kernel.client.close());
        await end(child, "SIGTERM");
        await Promise.all(kernels.map((kernel) => kernel.crash()));
        await remove();
      };
      return { kernels: kernels as Many<Count>, stop };
    }
    throw new Error(`the kernels did not start: ${await errors}`);
  } catch (error) {
    await remove();
    throw error;
  }
}
