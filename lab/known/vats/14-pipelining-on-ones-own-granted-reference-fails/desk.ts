import { address, E, grant, granted, Stored, type Ref } from "@vatkeep/vat";

export default class Desk extends Stored {
  async ask(awaitsFirst: boolean): Promise<number> {
    grant("desk", this);
    const desk = E<Desk>(this).lookUp();
    return await E(awaitsFirst ? await desk : desk).one();
  }

  lookUp(): Ref<Desk> {
    return granted<Desk>(address(), "desk");
  }

  one(): number {
    return 1;
  }
}
