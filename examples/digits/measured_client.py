"""client.py with the two additions that a measured roll-out needs: it names the user, and records outcomes."""

import collections
import json
import sys

import client
from outcomes import Outcomes

parser = client.options(__doc__)
parser.add_argument("--ebb", default="http://127.0.0.1:7480", help="where outcomes go")
args = parser.parse_args()
outcomes = Outcomes(args.ebb)
reasons = []


def ask(session, url, user, images, truth):
    reply = session.post(url + "/invocations", json={"inputs": images}, timeout=5, headers={"Ebb-User": user})
    reply.raise_for_status()
    share = client.share_right(reply, truth)
    outcomes.record(reply.headers.get("Ebb-Token"), share)
    reasons.append(reply.headers.get("Ebb-Reason"))
    return share


answered = client.run(ask, args)
recorded = outcomes.close()
print(json.dumps({"reasons": dict(collections.Counter(reasons).most_common()), "outcomes": outcomes.acknowledged}))
sys.exit(not (answered and recorded))
