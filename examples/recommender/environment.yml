channels: [conda-forge]
dependencies: [python>=3.11, numpy, scipy, scikit-learn, grpcio, grpcio-tools, redis-py, hiredis, redis-server]
