openapi: 3.1.0
info:
  title: Vatkeep client port
  version: "1"
  description: >-
    Calls to the objects in one kernel. The token in a URL is the only credential: whoever has the URL may use it.
    docs/reference/clients.md explains idempotency keys, limits and the stream form.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: "{address}"
    variables:
      address: { default: "http://127.0.0.1:7401", description: The address at the start of a capability URL. }
security: []

paths:
  /v1/refs/{token}/{method}:
    post:
      operationId: call
      summary: Call a method, and wait for its outcome
      parameters:
        - $ref: "#/components/parameters/Token"
        - { name: method, in: path, required: true, schema: { type: string, minLength: 1, maxLength: 128 } }
        - name: Idempotency-Key
          in: header
          description: The same as `key`. If both are given they must be equal. One with a comma must be in double quotes.
          schema: { $ref: "#/components/schemas/Key" }
        - $ref: "#/components/parameters/Key"
        - name: Vatkeep-Age
          in: header
          description: The milliseconds since the first try under this key. If a restore since has lost the key, the call does not run again.
          schema: { type: integer, minimum: 0 }
        - name: wait
          in: query
          description: Answer 202 if the call is still open after this many seconds. It needs a key.
          schema: { $ref: "#/components/schemas/Seconds" }
      requestBody:
        description: The arguments. An empty body means none. The content type is not checked.
        content:
          application/json:
            schema: { type: array, items: { $ref: "#/components/schemas/Value" } }
      responses:
        "200": { $ref: "#/components/responses/Result" }
        "202": { $ref: "#/components/responses/Pending" }
        "307": { $ref: "#/components/responses/NotLeader" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404": { $ref: "#/components/responses/Unknown" }
        "409": { $ref: "#/components/responses/KeyReused" }
        "410": { $ref: "#/components/responses/UrlRevoked" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "422": { $ref: "#/components/responses/Rejected" }
        "429": { $ref: "#/components/responses/Backpressure" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/refs/{token}/proof:
    get:
      operationId: proof
      summary: The kernel's signed word on a settlement's outcome, from an escrow, its desk or its reader
      parameters:
        - $ref: "#/components/parameters/Token"
        - { name: id, in: query, required: true, schema: { type: string } }
        - { name: payer, in: query, description: "LEDGER:ACCOUNT, if the ID is that account's own", schema: { type: string } }
      responses:
        "200":
          description: A compact JSON Web Signature, as docs/reference/audit.md describes.
          content:
            application/json:
              schema: { type: object, required: [proof], properties: { proof: { type: string } } }
        "307": { $ref: "#/components/responses/NotLeader" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404": { $ref: "#/components/responses/Unknown" }
        "410": { $ref: "#/components/responses/UrlRevoked" }
        "422": { $ref: "#/components/responses/Rejected" }
        "429": { $ref: "#/components/responses/Backpressure" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/refs/{token}:
    parameters:
      - $ref: "#/components/parameters/Token"
    get:
      operationId: outcome
      summary: Look up the call that had a key or, with no key, the promise that this URL names
      parameters:
        - $ref: "#/components/parameters/Key"
        - name: wait
          in: query
          description: Wait up to this many seconds for it to settle.
          schema: { $ref: "#/components/schemas/Seconds" }
      responses:
        "200": { $ref: "#/components/responses/Result" }
        "202": { $ref: "#/components/responses/Pending" }
        "307": { $ref: "#/components/responses/NotLeader" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404": { $ref: "#/components/responses/Unknown" }
        "410": { $ref: "#/components/responses/UrlRevoked" }
        "422": { $ref: "#/components/responses/Rejected" }
        "429": { $ref: "#/components/responses/Backpressure" }
        "503": { $ref: "#/components/responses/Unavailable" }
    put:
      operationId: pin
      summary: Keep this URL until it is revoked
      responses: &changesUrl
        "200": { $ref: "#/components/responses/Done" }
        "307": { $ref: "#/components/responses/NotLeader" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404": { $ref: "#/components/responses/Unknown" }
        "410": { $ref: "#/components/responses/UrlRevoked" }
        "429": { $ref: "#/components/responses/Backpressure" }
        "503": { $ref: "#/components/responses/Unavailable" }
    delete:
      operationId: revoke
      summary: End this URL, and let go of its reference
      responses: *changesUrl

  /v1/stream:
    get:
      operationId: stream
      summary: Turn the connection into a pipelined stream of JSON lines
      parameters:
        - { name: Upgrade, in: header, required: true, schema: { const: vatkeep-stream/1 } }
        - $ref: "#/components/parameters/After"
      responses:
        "101": { description: The stream has begun. The header Vatkeep-Term gives the term in which this copy serves. }
        "307": { $ref: "#/components/responses/NotLeader" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/leader:
    get:
      operationId: leader
      summary: The term in which this copy serves
      parameters:
        - $ref: "#/components/parameters/After"
      responses:
        "200":
          description: This copy serves. A later leader has a higher term.
          content:
            application/json:
              schema: { type: object, required: [term], properties: { term: { type: integer } } }
        "307": { $ref: "#/components/responses/NotLeader" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /health/live:
    get:
      operationId: live
      summary: Whether the process answers
      responses:
        "200": { $ref: "#/components/responses/Text" }

  /health/ready:
    get:
      operationId: ready
      summary: Whether a call sent to this copy would be run. A follower is not ready.
      responses:
        "200": { $ref: "#/components/responses/Text" }
        "503": { $ref: "#/components/responses/Text" }

  /health/sound:
    get:
      operationId: sound
      summary: Whether this copy leads, or follows a leader and has caught up
      responses:
        "200": { $ref: "#/components/responses/Text" }
        "503": { $ref: "#/components/responses/Text" }

  /metrics:
    get:
      operationId: metrics
      summary: Metrics in Prometheus's text format
      responses:
        "200": { $ref: "#/components/responses/Text" }

components:
  parameters:
    Token: { name: token, in: path, required: true, schema: { type: string, pattern: "^[0-9a-fA-F]{32}$" } }
    After:
      name: after
      in: query
      description: Waits up to 20 s for this copy to serve in a later term than this.
      schema: { type: integer, minimum: 0 }
    Key: { name: key, in: query, schema: { $ref: "#/components/schemas/Key" } }

  responses:
    Result:
      description: The call or promise was fulfilled.
      content:
        application/json:
          schema:
            type: object
            required: [result]
            additionalProperties: false
            properties: { result: { $ref: "#/components/schemas/Value" }, restored: { $ref: "#/components/schemas/Restored" } }
    Pending:
      description: The call is saved, and still open.
      content:
        application/json:
          schema: { type: object, required: [pending], additionalProperties: false, properties: { pending: { const: true }, restored: { $ref: "#/components/schemas/Restored" } } }
    Done:
      description: The change is saved.
      content:
        application/json:
          schema: { type: object, required: [done], additionalProperties: false, properties: { done: { const: true } } }
    Text:
      description: Plain text.
      content: { text/plain: { schema: { type: string } } }
    NotLeader:
      description: "`NotLeader`: repeat the request at the leader, or here with the header `Vatkeep-Relay: 1`."
      headers: { Location: { required: true, schema: { type: string } } }
      content: &failure
        application/json: { schema: { $ref: "#/components/schemas/Failure" } }
    BadRequest: { description: "`BadRequest` or `TooDeep`.", content: *failure }
    Unknown: { description: "`UnknownUrl`, `UnknownKey` or `NoSuchRoute`.", content: *failure }
    KeyReused: { description: "`KeyReused`: the key belongs to another method or other arguments. `KeyLost`: a restore has lost it.", content: *failure }
    UrlRevoked: { description: "`UrlRevoked`.", content: *failure }
    TooLarge: { description: "`TooLarge`.", content: *failure }
    Rejected: { description: The final outcome of the call or promise is a rejection., content: *failure }
    Backpressure:
      description: "`Busy`, `OutboxFull` or `QueueFull`. Repeat the request later, under the same key. `effect` says whether the call may be running."
      headers: &retryAfter
        Retry-After: { schema: { type: integer } }
      content: *failure
    Unavailable:
      description: "`Unavailable` or `Interrupted`. Repeat the request under the same key, here or at another copy."
      headers: *retryAfter
      content: *failure

  schemas:
    Key:
      description: An idempotency key, of up to 256 bytes. It is scoped to the URL, and means the same in double quotes.
      type: string
      minLength: 1
      maxLength: 256
    Seconds: { type: number, minimum: 0, maximum: 86400 }
    Value:
      description: >-
        Any JSON, up to 64 deep. Integers keep every digit from -2^127 to 2^128 - 1. Four objects of one key stand for
        what JSON lacks: {"$ref": "URL or token"}, {"$bytes": "base64"}, {"$map": [[key, value], ...]} and
        {"$float": "NaN", "inf" or "-inf"}. In a result, "$ref" may also stand among a struct's fields.
    Failure:
      type: object
      required: [error]
      additionalProperties: false
      properties: { error: { $ref: "#/components/schemas/Error" }, restored: { $ref: "#/components/schemas/Restored" } }
    Restored:
      description: The store was restored, and lacks any idempotency key that first came between these times, in milliseconds since 1970.
      type: object
      required: [from, at]
      additionalProperties: false
      properties: { from: { type: integer }, at: { type: integer } }
    Error:
      type: object
      required: [code, effect, message, retry]
      additionalProperties: false
      properties:
        code:
          description: Stable. Later versions may add more.
          type: string
          examples:
            - Threw
            - Trapped
            - OutOfFuel
            - OutOfMemory
            - NoSuchMethod
            - BadArguments
            - NoSuchObject
            - BadTarget
            - Revoked
            - VatTerminated
            - Overdue
            - Abandoned
            - Cycle
            - PeerRestarted
            - PeerRetired
            - OutboxFull
            - QueueFull
            - BadResult
            - BadRequest
            - TooLarge
            - TooDeep
            - NoSuchRoute
            - UnknownUrl
            - UrlRevoked
            - UnknownKey
            - KeyReused
            - KeyLost
            - Busy
            - NotLeader
            - Unavailable
            - Interrupted
        effect:
          description: What became of the call. A look-up that fails has learned nothing, and says `in_doubt`.
          enum: [did_not_run, ran, in_doubt]
        message: { type: string, description: For people. It may change. }
        retry: { type: boolean, description: Whether the same request may get another answer later. }
        data: { $ref: "#/components/schemas/Value", description: "What the program threw, besides its message." }
        state_lost: { type: boolean, description: "With `PeerRestarted`: whether that kernel's incarnation has ended." }
        leader: { type: string, description: "With `NotLeader`: the leader's address." }
