export function decline(): Error;
