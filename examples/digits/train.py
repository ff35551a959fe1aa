"""Trains the two models, and saves them for MLflow's model server in models/."""

import json
import shutil
from pathlib import Path

import mlflow.sklearn
from sklearn.svm import SVC
from sklearn.tree import DecisionTreeClassifier

from data import TEST_DIGITS, TEST_IMAGES, TRAIN_DIGITS, TRAIN_IMAGES

for name, model in {"light": DecisionTreeClassifier(max_depth=7, random_state=0), "heavy": SVC(gamma=0.001)}.items():
    model.fit(TRAIN_IMAGES, TRAIN_DIGITS)
    shutil.rmtree(f"models/{name}", ignore_errors=True)
    mlflow.sklearn.save_model(model, f"models/{name}", pip_requirements=[])
    print(f"{name}: {model} reads {model.score(TEST_IMAGES, TEST_DIGITS):.1%} of unseen digits rightly")

Path("models/warmup.json").write_text(json.dumps({"inputs": TRAIN_IMAGES[:8].tolist()}))
