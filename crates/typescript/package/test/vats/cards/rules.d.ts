export const cardFee: number;
