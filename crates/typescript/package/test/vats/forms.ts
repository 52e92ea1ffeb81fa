import { sleep, Stored } from "@vatkeep/vat";
import { z } from "zod";

const FORM = z.object({ email: z.email(), age: z.number().min(18) });

export default class Forms extends Stored {
  private count: number;

  constructor(count: number) {
    super();
    this.count = count;
  }

  async submit(form: unknown): Promise<string> {
    const { data, error } = FORM.safeParse(form);
    if (error) throw new Error(`check ${error.issues.map((issue) => issue.path.join()).join()}`);
    await sleep(0);
    return `${++this.count}: ${data.email}`;
  }
}
