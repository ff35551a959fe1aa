"""Makes the data and both models, and each user's right feed and its quality under each plan."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path

import faiss
import lightgbm
import mlflow.onnx
import numpy as np
import onnxruntime
from mlflow.models import infer_signature
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper

from models import DEEPER, DIMENSIONS, ITEMS, USERS, Floats, Ranking, Retrieval, best, rows

WIDTH, TRAINING_USERS = 1024, 200
random = np.random.default_rng(1)

# The heavy model is the truth: a dot product, an item's appeal, and a network over user and item.
NODES = [
    ("Gather", "U user", "u"),
    ("Gather", "V ids", "v"),
    ("Gather", "A ids", "a"),
    ("Mul", "u v", "x"),
    ("MatMul", "x one", "dot"),
    ("MatMul", "x W0", "h0"),
    ("Tanh", "h0", "r0"),
    ("MatMul", "r0 W1", "h1"),
    ("Relu", "h1", "r1"),
    ("MatMul", "r1 W2", "h2"),
    ("Tanh", "h2", "r2"),
    ("MatMul", "r2 W3", "net"),
    ("Sum", "dot a net", "score"),
]


def normal(*shape: int) -> Floats:
    return random.standard_normal(shape, dtype=np.float32)


def inputs(user: int, ids: list[int]) -> dict[str, NDArray[np.int64]]:
    return {"user": np.array([user]), "ids": np.array(ids)}


def save_index(items: Floats) -> None:
    index = faiss.index_factory(DIMENSIONS, "IVF256,Flat", faiss.METRIC_INNER_PRODUCT)
    index.train(items[: ITEMS // 10])
    index.add(items)
    faiss.write_index(index, "data/index.faiss")


def save_heavy(users: Floats, items: Floats, side: Floats) -> Callable[[int, list[int]], Floats]:
    """Saves the heavy model for MLflow, and returns it."""
    weights = {
        "U": users,
        "V": items,
        "A": (0.5 * side[:, 0] + 0.4 * side[:, 1] * side[:, 2] + 0.4 * np.sin(2 * side[:, 3]))[:, None],
        "one": np.ones((DIMENSIONS, 1)),
        "W0": normal(DIMENSIONS, WIDTH),
        "W1": normal(WIDTH, WIDTH) / 24,
        "W2": normal(WIDTH, WIDTH) / 24,
        "W3": normal(WIDTH, 1) / 22,
    }
    graph = helper.make_graph(
        [helper.make_node(operator, operands.split(), [result]) for operator, operands, result in NODES],
        "heavy",
        [helper.make_tensor_value_info(name, TensorProto.INT64, [None]) for name in ("user", "ids")],
        [helper.make_tensor_value_info("score", TensorProto.FLOAT, [None, 1])],
        [numpy_helper.from_array(np.asarray(array, np.float32), name) for name, array in weights.items()],
    )
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=9)
    shutil.rmtree("data/heavy", ignore_errors=True)
    mlflow.onnx.save_model(
        model,
        "data/heavy",
        pip_requirements=[],
        save_as_external_data=False,
        signature=infer_signature(inputs(0, [1, 2])),
        onnx_execution_providers=["CPUExecutionProvider"],
        onnx_session_options={"intra_op_num_threads": 1, "inter_op_num_threads": 1},
    )
    Path("data/warmup.json").write_text(json.dumps({"inputs": {"user": [0], "ids": list(range(100))}}))
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model.SerializeToString(), options)
    return lambda user, ids: session.run(None, inputs(user, ids))[0][:, 0]


def main() -> None:
    Path("data").mkdir(exist_ok=True)
    users, items, side = normal(USERS, DIMENSIONS) / np.float32(8), normal(ITEMS, DIMENSIONS), normal(ITEMS, 8)
    features = np.hstack([items, side])
    sizes = np.clip(random.lognormal(-0.2, 0.65, USERS), 0.25, 4).round(2)
    np.save("data/users.npy", users)
    np.save("data/sizes.npy", sizes)
    np.save("data/features.npy", features)
    save_index(items)
    truth = save_heavy(users, items, side)

    retrieve = Retrieval()
    lists = [retrieve(user, 1) for user in range(USERS)]
    truths = [truth(user, ids) for user, ids in enumerate(lists)]
    training = lightgbm.Dataset(
        np.vstack([rows(users[user], features[lists[user]]) for user in range(TRAINING_USERS)]),
        np.concatenate(truths[:TRAINING_USERS]),
    )
    settings = {"objective": "regression", "num_leaves": 31, "verbose": -1, "num_threads": 1}
    lightgbm.train(settings, training, 200).save_model("data/light.txt")

    rank = Ranking(lambda ids: features[ids])
    answers = []
    for user, ids in enumerate(lists):
        feeds = {
            "baseline": rank(user, ids),
            "deep": rank(user, retrieve(user, DEEPER)),
            "heavy": best(ids, truths[user]),
        }
        quality = {plan: float(truth(user, feed).mean()) for plan, feed in feeds.items()}
        answers.append({"Size": sizes[user], "Feed": feeds, "Quality": quality})
    Path("data/answers.json").write_text(json.dumps(answers))


if __name__ == "__main__":
    main()
