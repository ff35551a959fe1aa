package ebbredis

import (
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
)

// readCommands change no data, in Redis, Valkey and their common modules. A command that is not listed is taken to write.
var readCommands = strings.Fields(`
	bitcount bitfield_ro bitpos dbsize dump echo eval_ro evalsha_ro exists expiretime fcall_ro
	geodist geohash geopos georadius_ro georadiusbymember_ro geosearch get getbit getrange
	hexists hexpiretime hget hgetall hkeys hlen hmget hpexpiretime hpttl hrandfield hscan hstrlen httl hvals
	keys lcs lindex llen lpos lrange mget pexpiretime pfcount ping pttl randomkey
	scan scard sdiff sinter sintercard sismember smembers smismember sort_ro srandmember sscan strlen substr sunion
	ttl type vcard vdim vemb vgetattr vsim xlen xpending xrange xread xrevrange
	zcard zcount zdiff zinter zintercard zlexcount zmscore zrandmember zrange zrangebylex zrangebyscore zrank
	zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion
	bf.exists bf.mexists cf.count cf.exists cf.mexists cms.query ft.search
	json.arrlen json.get json.mget json.objkeys json.type topk.list topk.query
	ts.get ts.mget ts.mrange ts.mrevrange ts.range ts.revrange`)

// onlyReads is false too for a command that hands on its answer as that arrives, since part of it may have gone.
func onlyReads(cmd redis.Cmder) bool {
	return slices.Contains(readCommands, cmd.Name()) && !cmd.NoRetry()
}
