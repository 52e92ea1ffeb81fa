const { Declined } = require("../declined.ts");

exports.decline = () => new Declined();
