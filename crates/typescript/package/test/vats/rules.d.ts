export const loaded: [number, boolean];
export function vet(amount: number): Error | undefined;
export function refusal(): Error;
