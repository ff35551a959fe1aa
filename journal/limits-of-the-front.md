# Three ways in which the front failed requests

## A drain and HTTP/2
