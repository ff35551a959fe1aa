package ebbredis

var ReadCommands = readCommands
