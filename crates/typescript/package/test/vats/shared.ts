export * from "./rules.js";
export * from "./declined.js";
