channels: [conda-forge]
dependencies: [python=3.12, pip, hatchling, ruff, mypy, pytest, numpy, redis-py, redis-server, grpcio, grpcio-tools, gevent, gunicorn, uvicorn, uwsgi, httpx]
