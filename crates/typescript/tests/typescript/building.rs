use serde_json::json;

use crate::*;

#[test]
fn erasing_types_leaves_the_same_program() {
    let source = "
        declare const missing: number
        abstract class Shape<in out T> implements Iterable<T> {
          abstract area(): number
          [key: string]: unknown
          declare kind: string
          protected static readonly sides?: number = 4
          get: number
          size!: number
          first = 1
          public *[Symbol.iterator](): Iterator<T> { yield this.first as T }
        }
        class Square extends Shape<number> implements Object { override area /* ? */ ?(this: Square): number { return 4 } }
        function pick(a: 1): 1
        function pick(this: void, a?: number, ...more: number[]) { return a }
        const make = () => { return <
          T,
        >(value: T): {
          value: T
        } => ({ value }) }
        export default class Desk extends Stored {
          all() {
            let late!: number
            const seen = [] as unknown[]
            (late as number) = 2
            type Nothing = never
            seen.push(2 as number / 2, make()<string>('é')!.value satisfies string, pick?.(1), (pick<1>)(late!))
            try { JSON.parse('{') } catch (error: unknown) { seen.push(error instanceof SyntaxError) }
            return [...seen, ...new Square(), new Square().area()]
          }
        }";
    let (world, [kernel, _]) = world();
    assert_eq!(deploy(&world, kernel, &module(source)).ask("all", ()), json!([1, "é", 1, 2, true, 1, 4]));
}

#[test]
fn a_vat_may_have_several_files_and_take_types_from_another_vat() {
    let files: [(&str, &[u8]); _] = [
        (
            "my shop/shop.ts",
            b"import * as vat from '@vatkeep/vat'; import { Ticket, Price, parts } from '../lib'; import Bank from './bank.js';
            class Shop extends vat.Stored {
              sell(price: Price) { return new Ticket(price + parts.FEE).price }
              async ask(bank: vat.Ref<Bank>) { return typeof await vat.E(bank).balance() }
            }
            export default Shop;",
        ),
        (
            "my shop/bank.ts",
            b"import { Stored } from '@vatkeep/vat'; export default class Ticket extends Stored { balance(): bigint { return 1n } }",
        ),
        ("lib/index.ts", b"export { Price } from './ticket.ts'; export * from './ticket'; export * as parts from './ticket';"),
        (
            "lib/ticket.ts",
            b"import { Stored } from '@vatkeep/vat'; export type Price = bigint; export const FEE = 2n;
            export class Ticket extends Stored { price: Price; constructor(price: Price) { super(); this.price = price } }",
        ),
    ];
    let (world, [near, far]) = world();
    let shop = deploy(&world, near, &build_files(&files).unwrap());
    let bank = deploy(&world, far, &build_files(&files[1..]).unwrap());
    assert_eq!([shop.ask("sell", (5,)), shop.ask("ask", (bank.reference(),))], [json!(7), json!("bigint")]);
}

#[test]
fn a_file_gives_the_same_module_wherever_and_however_it_was_saved() {
    let source = format!("import {{ Stored }} from '@vatkeep/vat';\n{}\n", class("\nname = 'é';\n"));
    let built = |text: &[u8]| build_files(&[("vat.ts", text)]);
    for (mark, line_end) in [("", "\n"), ("\u{feff}", "\r\n"), ("", "\r")] {
        assert!(
            built(format!("{mark}{}", source.replace('\n', line_end)).as_bytes()).unwrap()
                == built(source.as_bytes()).unwrap()
        );
    }
    let wide: Vec<_> = source.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_says(&built(&wide).unwrap_err(), "save it as UTF-8");
    assert_says(&built(b"").unwrap_err(), "export default class");
    assert_says(&built(&vec![b' '; 9 << 20]).unwrap_err(), "8 MiB");
}
