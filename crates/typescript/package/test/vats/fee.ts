export const FEE = 1;
