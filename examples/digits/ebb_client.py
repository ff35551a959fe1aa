"""client.py with Ebb's Python client: it offers a plan, names the user, and records outcomes."""

import collections
import json
import sys

import client
import ebb
import requests

args = client.options(__doc__).parse_args()
ebb_client, plans_session = ebb.Client(), requests.Session()
reasons = []


def ask(session, url, user, images, truth):
    def predict(url, session):
        reply = session.post(url, json={"inputs": images}, timeout=5)
        reply.raise_for_status()
        return reply

    result = ebb_client.do(
        ebb.Request(endpoint="forms", user=user),
        lambda: predict(url + "/invocations", session),
        {"heavy": lambda: ebb.http("spare", predict, "/invocations", plans_session)},
    )
    share = client.share_right(result.value, truth)
    ebb_client.record(result.token, share)
    reasons.append(result.reason)
    return share


answered = client.run(ask, args)
recorded = ebb_client.close()
print(json.dumps({"reasons": dict(collections.Counter(reasons).most_common())}))
sys.exit(not (answered and recorded))
