//! Calls that wait as a plan says. Build: 0.4.0's `vatkeep new plans`, with this as `src/lib.rs`.

use std::time::Duration;
use vatkeep_sdk::prelude::*;

vat!(Plans);
export!(run);

/// A kind, a number, and the places of its parts in the plan.
type Step = (String, u16, Vec<u16>);

#[object]
pub struct Plans {
    kernels: Map<u16, Ref<Plans>>,
    firsts: Map<String, Promise<()>>,
}

impl Vat for Plans {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { kernels: Map::new(), firsts: Map::new() }))
    }
}

#[methods]
impl Plans {
    pub fn meet(&mut self, number: u16, kernel: Ref<Plans>) {
        self.kernels.insert(&number, &kernel);
    }

    pub fn begin(&mut self, name: String, plan: Vec<Step>) -> Result<Promise<()>> {
        let first = self.kernels.get(&plan[0].1).ok_or("no such kernel")?.step(&name, plan, 0);
        self.firsts.insert(&name, &first);
        Ok(first)
    }

    pub async fn step(this: Ref<Self>, name: String, plan: Vec<Step>, at: u16) -> Result<()> {
        let (kind, _, parts) = plan[at as usize].clone();
        let send = |part: &u16| this.read(|it| it.kernels.get(&plan[*part as usize].1)).unwrap().step(&name, plan.clone(), *part);
        match &*kind {
            "own" => this.read(|it| it.firsts.get(&name)).ok_or("it began elsewhere")?.await,
            "nap" => Ok(sleep(Duration::from_millis(100 * parts[0] as u64)).await),
            "turns" => {
                for part in &parts {
                    send(part).await?;
                }
                Ok(())
            }
            _ => {
                let sent: Vec<_> = parts.iter().map(send).collect();
                match &*kind {
                    "first" => first(&sent).await.1,
                    "try" => try_join_all(&sent).await.map(|_| ()).map_err(|it| it.1),
                    _ => join_all(&sent).await.into_iter().collect(),
                }
            }
        }
    }
}
