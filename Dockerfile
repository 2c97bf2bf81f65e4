FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o /out/lethe ./cmd/lethe && mkdir /out/empty

# It has the public authorities, for S3 and embedding endpoints, and no shell.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /out/lethe /usr/local/bin/lethe
# A new volume takes the owner of the folder that it covers.
COPY --from=build --chown=65532:65532 /out/empty /var/lib/lethe
COPY --from=build --chown=65532:65532 /out/empty /witness
USER 65532:65532
EXPOSE 7400 7500 7501
ENTRYPOINT ["/usr/local/bin/lethe"]
