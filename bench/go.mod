module github.com/lanternfeed/ebb/bench

go 1.26.8

require github.com/lanternfeed/ebb v0.0.0

replace github.com/lanternfeed/ebb => ../
