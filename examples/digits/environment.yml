channels: [conda-forge]
dependencies:
  - python=3.12
  - mlflow-skinny=3.10
  - starlette<1 # MLflow 3.10's server does not start on later ones
  - scikit-learn=1.9
  - pandas
  - requests
