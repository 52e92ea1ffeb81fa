export const FEE = 25;
