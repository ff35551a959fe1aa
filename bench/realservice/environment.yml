channels: [conda-forge]
dependencies:
  - python=3.13
  - numpy
  - faiss-cpu
  - lightgbm=*=cpu*
  - onnx
  - onnxruntime=*=*cpu*
  - mlflow-skinny=3.10
  - starlette<1
  - pandas
  - scikit-learn
  - redis-server
  - redis-py
  - hiredis
  - pip
