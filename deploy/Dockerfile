# From the repository's root: docker build -f deploy/Dockerfile -t ebb .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /ebb ./cmd/ebb

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /ebb /usr/local/bin/ebb
# A number, so that Kubernetes can tell that it is not root.
USER 65532:65532
ENTRYPOINT ["ebb"]
