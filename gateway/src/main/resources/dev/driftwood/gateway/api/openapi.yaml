openapi: 3.1.0
info:
  title: Driftwood
  version: "1"
  description: >-
    Functions, invocations and the cluster. Any node answers any request. Objects are served on the same port as
    path-style S3, which AWS's own specification describes.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security:
  - token: []
  - awsSignature: []

paths:
  /v1/functions:
    get:
      operationId: list_functions
      summary: The newest version of each function, by name
      responses:
        "200":
          description: The functions
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [functions]
                properties:
                  functions: {type: array, items: {$ref: "#/components/schemas/Function"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/functions/{name}:
    parameters:
      - {$ref: "#/components/parameters/FunctionName"}
    put:
      operationId: deploy
      summary: Deploy a wasm32-wasi module as a new version, and return once every node would invoke it
      description: >-
        It waits for the module to be compiled to native code, which can take minutes, and goes on if the client leaves.
        It ends in 409 if a deployment or a deletion of the same name finished first, and began later or changed what this one was to keep.
        A limit that is left out stays as it is. The defaults are for a new function.
      parameters:
        - {name: memory_bytes, in: query, schema: {type: integer, maximum: 536870912, default: 536870912}}
        - {name: cpu_ms, in: query, schema: {type: integer, maximum: 10000, default: 10000}}
        - {name: output_bytes, in: query, schema: {type: integer, maximum: 262144, default: 262144}}
        - {name: written_bytes, in: query, schema: {type: integer, maximum: 268435456, default: 67108864}}
        - {name: effects, in: query, schema: {type: integer, default: 10000}}
        - name: read
          in: query
          description: Prefixes that it may read. Either of `read` and `write` replaces both. With neither, its grants stay, and a new function may reach every bucket
          schema: {$ref: "#/components/schemas/Prefixes"}
        - {name: write, in: query, schema: {$ref: "#/components/schemas/Prefixes"}}
        - name: fetch
          in: query
          description: Origins that it may ask. This and the next two each replace all of their kind, and an empty value leaves none
          schema: {type: array, items: {type: string}}
        - {name: secret, in: query, description: The names of secrets that it may send there, schema: {type: array, items: {type: string}}}
        - {name: set, in: query, description: Its settings as NAME=VALUE, schema: {type: array, items: {type: string}}}
      requestBody:
        required: true
        description: At most 256 MiB, and 80 MiB without its debug sections
        content:
          application/wasm: {}
      responses:
        "200":
          description: >-
            The new version. With `Accept: application/x-ndjson`, the reply begins once the module has arrived,
            and has a line about every second. Only its last line says whether the deployment succeeded.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Function"}
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/DeploymentProgress"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_function
      summary: Delete a function, and return once no node would accept it. Accepted invocations still end
      responses:
        "200":
          description: It has been deleted
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [deleted], properties: {deleted: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: find_function
      summary: The version of a function that serves
      responses:
        "200": {$ref: "#/components/responses/Function"}
        default: {$ref: "#/components/responses/Error"}

  /v1/functions/{name}/versions:
    parameters:
      - {$ref: "#/components/parameters/FunctionName"}
    get:
      operationId: list_versions
      summary: The version that serves, and then up to nine others, by how lately they served
      responses:
        "200":
          description: The versions
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [versions]
                properties:
                  versions: {type: array, items: {$ref: "#/components/schemas/Function"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/functions/{name}/rollback:
    parameters:
      - {$ref: "#/components/parameters/FunctionName"}
    post:
      operationId: rollback
      summary: Return once the version that the present one replaced serves again, with its limits and grants
      parameters:
        - {name: version, in: query, description: Any kept version in its place, schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/Function"}
        default: {$ref: "#/components/responses/Error"}

  /v1/engines:
    get:
      operationId: engines
      summary: Which engine each node runs, and whether it lacks a compiler or native code. Silent nodes are left out
      responses:
        "200":
          description: The nodes, by name
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [nodes]
                properties:
                  nodes:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, engine, cannot_compile, fallback_modules]
                      properties:
                        name: {type: string}
                        engine: {enum: [native, jvm]}
                        cannot_compile: {type: [string, "null"], description: Why it leaves compiling to other nodes}
                        fallback_modules: {type: integer, description: Loaded modules that are on the JVM engine for lack of native code}
        default: {$ref: "#/components/responses/Error"}

  /v1/functions/{name}/invocations:
    parameters:
      - {$ref: "#/components/parameters/FunctionName"}
    post:
      operationId: invoke
      summary: Invoke a function, and wait up to 30 s for its outcome
      parameters:
        - name: Idempotency-Key
          in: header
          description: >-
            The invocation's id. The same key with the same request joins the same invocation. A key that ends in `@` and
            the first 16 lower-case hex digits of the SHA-256 of its output's `BUCKET/KEY` makes the call cheaper.
          schema: {type: string, pattern: "^[ -~]{1,256}$"}
        - {name: Driftwood-Notify, in: header, description: A URL to which its record is posted once it has ended, schema: {type: string}}
        - name: Prefer
          in: header
          description: "`respond-async` returns on acceptance; `wait=N` returns after at most N more seconds; `background` gives way to other calls; `first-send` says that the id has never been sent."
          schema: {type: string}
      requestBody:
        description: The function's arguments, at most 64 KiB. No body means `{}`.
        content:
          application/json: {schema: {}}
      responses:
        "200":
          description: Committed, and every write is saved
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Invocation", properties: {state: {const: succeeded}}}
        "202":
          description: Accepted. It will end; ask again by id
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Invocation", properties: {state: {const: pending}}}
        "422": {$ref: "#/components/responses/Failed", description: "Failed for good, by the function's fault"}
        "500": {$ref: "#/components/responses/Failed", description: "Failed for good, by the platform's fault"}
        "504":
          description: Acceptance was proposed but not confirmed. Resend with the reply's id as the key
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Invocation"
                properties: {state: {const: unknown}, id: {type: string}}
        default:
          description: >-
            This send was not accepted and will never run: 400, 401, 403, 404 (no such function), 409 (the key names
            another request), 413, or 429 and 503, which come with Retry-After
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Invocation", properties: {state: {const: refused}}}

  /v1/functions/{name}/workflows:
    parameters:
      - {$ref: "#/components/parameters/FunctionName"}
    post:
      operationId: start_workflow
      summary: Start a function as a workflow, which may checkpoint, call and sleep
      parameters:
        - {name: Idempotency-Key, in: header, description: The workflow's id. The same key with the same request joins it, schema: {type: string, pattern: "^[ -~]{1,256}$"}}
        - {name: Driftwood-Notify, in: header, description: A URL to which its end is posted, schema: {type: string}}
        - {name: Prefer, in: header, description: "With `foreground`, its steps do not give way to other calls", schema: {type: string}}
      requestBody:
        description: The function's arguments, at most 64 KiB. No body means `{}`.
        content:
          application/json: {schema: {}}
      responses:
        "202": {$ref: "#/components/responses/Workflow"}
        default:
          description: As for an invocation. After 504, resend with the reply's id as the key
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Invocation", properties: {state: {enum: [refused, unknown]}}}

  /v1/workflows:
    parameters:
      - {$ref: "#/components/parameters/Since"}
      - {$ref: "#/components/parameters/Limit"}
      - {$ref: "#/components/parameters/From"}
      - {$ref: "#/components/parameters/Wait"}
    get:
      operationId: list_workflows
      summary: The caller's workflows, or for the owner everybody's, the newest first
      parameters:
        - {name: state, in: query, schema: {enum: [running, succeeded, failed, cancelled]}}
        - {name: function, in: query, schema: {type: string}}
      responses:
        "200":
          description: A page of those in the shards that answered
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Page"
                required: [workflows]
                properties:
                  workflows: {type: array, items: {$ref: "#/components/schemas/Workflow"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/workflows/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      operationId: find_workflow
      summary: A workflow's record, whatever its state
      responses:
        "200": {$ref: "#/components/responses/Workflow"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancel_workflow
      summary: Cancel a workflow, and wait up to 5 s for its end
      parameters:
        - {name: run, in: query, description: "From its record. The request then does nothing to a later run, so it is safe to resend", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Workflow", description: It has ended}
        "202": {$ref: "#/components/responses/Workflow", description: Its last steps are still to end}
        default: {$ref: "#/components/responses/Error"}

  /v1/workflows/{id}/retry:
    post:
      operationId: retry_workflow
      summary: Resume a failed workflow from its last checkpoint
      parameters:
        - {name: run, in: query, description: "From its record. The request then does nothing to a later run, so it is safe to resend", schema: {type: string}}
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "202": {$ref: "#/components/responses/Workflow"}
        default: {$ref: "#/components/responses/Error"}

  /v1/functions/{name}/urls:
    parameters:
      - {$ref: "#/components/parameters/FunctionName"}
    post:
      operationId: sign_url
      summary: Sign a URL for the `render` operation, with the caller's key. Nothing runs yet
      parameters:
        - {name: expires_in, in: query, description: "Seconds. Without it, the URL works until its key is revoked", schema: {type: integer}}
      requestBody:
        description: The function's arguments, with `source` and without `output`
        content:
          application/json: {schema: {type: object, required: [source]}}
      responses:
        "200":
          description: A path and query, to put behind the address of any node or of a CDN
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [url, expires]
                properties:
                  url: {type: string}
                  expires: {type: [string, "null"], format: date-time}
        default: {$ref: "#/components/responses/Error"}

  /v1/presets:
    get:
      operationId: list_presets
      summary: All the presets
      responses:
        "200":
          description: The presets, by name
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [presets]
                properties:
                  presets: {type: array, items: {$ref: "#/components/schemas/Preset"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/presets/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    put:
      operationId: put_preset
      summary: Make or replace a preset, and return once no node serves an earlier one
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Preset"}
      responses:
        "200":
          description: The preset
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Preset"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: find_preset
      summary: A preset
      responses:
        "200":
          description: The preset
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Preset"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_preset
      summary: Delete a preset, and return once no node serves it
      responses:
        "200":
          description: Its name
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [deleted]
                properties:
                  deleted: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/presets/{name}/{source}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
      - {name: source, in: path, required: true, description: BUCKET/KEY, schema: {type: string}}
    get:
      operationId: render_preset
      summary: The preset's rendition of that source. Unless it is public, it needs credentials, or a signature as `render` does
      security: []
      responses:
        "200": {description: "The rendition, with its ETag", content: {"*/*": {}}}
        "206": {description: The range that was asked for, content: {"*/*": {}}}
        "304": {description: Not modified}
        default: {$ref: "#/components/responses/Error"}

  /v1/imgproxy/{path}:
    parameters:
      - {name: path, in: path, required: true, description: SIGNATURE/OPTIONS/SOURCE, schema: {type: string}}
    get:
      operationId: imgproxy
      summary: The rendition of `thumbnail` that a URL for imgproxy asks for
      security: []
      responses:
        "200": {description: "The rendition, with its ETag", content: {"*/*": {}}}
        "206": {description: The range that was asked for, content: {"*/*": {}}}
        "304": {description: Not modified}
        default: {$ref: "#/components/responses/Error"}

  /v1/render/{rendition}:
    parameters:
      - {name: rendition, in: path, required: true, description: FUNCTION/BUCKET/KEY, schema: {type: string}}
    get:
      operationId: render
      summary: The function's output for that source as it is now, computed when it is first asked for
      security: []
      parameters:
        - name: options
          in: query
          description: The function's other arguments. A value that is JSON is passed as JSON, and any other as a string
          style: form
          explode: true
          schema: {type: object}
        - {name: expires, in: query, description: Unix time, schema: {type: integer}}
        - {name: key, in: query, required: true, description: An access key, schema: {type: string}}
        - name: signature
          in: query
          required: true
          description: It comes last. In hex, the HMAC-SHA256 under the secret key of the path and query as sent, up to `&signature=`
          schema: {type: string}
      responses:
        "200": {description: "The rendition, with its ETag", content: {"*/*": {}}}
        "206": {description: The range that was asked for, content: {"*/*": {}}}
        "304": {description: Not modified}
        default: {$ref: "#/components/responses/Error"}

  /v1/triggers:
    get:
      operationId: list_triggers
      summary: The triggers that the caller may see, with their backlogs
      parameters:
        - {$ref: "#/components/parameters/Wait"}
      responses:
        "200":
          description: The triggers, by name
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [triggers]
                properties:
                  triggers: {type: array, items: {$ref: "#/components/schemas/Trigger"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/triggers/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    put:
      operationId: put_trigger
      summary: Make or replace a trigger, and return once it covers every write that begins on any node. What it covers can only be widened
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TriggerRequest"}
      responses:
        "200":
          description: The trigger
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Trigger"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: find_trigger
      summary: A trigger and its backlog
      parameters:
        - {$ref: "#/components/parameters/Wait"}
      responses:
        "200":
          description: The trigger
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Trigger"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_trigger
      summary: Delete a trigger with its backlog and its failures. Invocations that were accepted still end
      responses:
        "200": {$ref: "#/components/responses/Deleted"}
        default: {$ref: "#/components/responses/Error"}

  /v1/triggers/{name}/failures:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      operationId: list_trigger_failures
      summary: The versions whose invocation failed, the most recently written first
      parameters:
        - {$ref: "#/components/parameters/Wait"}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: from, in: query, description: The `next` of the page before, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/TriggerFailures"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: discard_trigger_failures
      summary: Forget the failures
      parameters:
        - {name: object, in: query, description: "BUCKET/KEY, to mean only its failures", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/DiscardedFailures"}
        default: {$ref: "#/components/responses/Error"}

  /v1/triggers/{name}/failures/retry:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: retry_trigger_failures
      summary: Send the failed versions again, each as a new invocation
      parameters:
        - {name: writes_lost, in: query, description: "Also those with that code, which may then write twice", schema: {type: boolean}}
        - {name: object, in: query, description: "BUCKET/KEY, to mean only its failures", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/RetriedFailures"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs:
    get:
      operationId: list_jobs
      summary: The jobs that the caller may see, with their counts
      parameters:
        - {$ref: "#/components/parameters/Wait"}
      responses:
        "200":
          description: The jobs, by name
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [jobs]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    put:
      operationId: put_job
      summary: Start a job, which invokes the function once for each object that is under the prefix now. A repeat changes nothing
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TriggerRequest"}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: find_job
      summary: A job and how far it is
      parameters:
        - {$ref: "#/components/parameters/Wait"}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: change_job
      summary: Change a job for the objects that are left
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, description: "Any of `function`, `arguments`, `rate` and `notify`, and optionally `as_written`"}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_job
      summary: Cancel a job, and forget it and its failures. Invocations that were accepted still end
      responses:
        "200": {$ref: "#/components/responses/Deleted"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{name}/pause:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: pause_job
      summary: Return once no node begins another of its invocations
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{name}/resume:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: resume_job
      summary: Let a paused job go on
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{name}/failures:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      operationId: list_job_failures
      summary: The versions whose invocation failed, the most recently written first
      parameters:
        - {$ref: "#/components/parameters/Wait"}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: from, in: query, description: The `next` of the page before, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/TriggerFailures"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: discard_job_failures
      summary: Forget the failures
      parameters:
        - {name: object, in: query, description: "BUCKET/KEY, to mean only its failures", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/DiscardedFailures"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{name}/failures/retry:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: retry_job_failures
      summary: Send the failed versions again, each as a new invocation
      parameters:
        - {name: writes_lost, in: query, description: "Also those with that code, which may then write twice", schema: {type: boolean}}
        - {name: object, in: query, description: "BUCKET/KEY, to mean only its failures", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/RetriedFailures"}
        default: {$ref: "#/components/responses/Error"}

  /v1/invocations:
    parameters:
      - {$ref: "#/components/parameters/Since"}
      - {$ref: "#/components/parameters/Limit"}
      - {$ref: "#/components/parameters/From"}
      - {$ref: "#/components/parameters/Wait"}
    get:
      operationId: list_invocations
      summary: The caller's failed invocations, or for the owner everybody's, the newest first
      parameters:
        - {name: state, in: query, required: true, schema: {const: failed}}
        - {name: function, in: query, schema: {type: string}}
      responses:
        "200":
          description: A page of those in the shards that answered
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Page"
                required: [invocations]
                properties:
                  invocations: {type: array, items: {$ref: "#/components/schemas/Invocation"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/notices:
    parameters:
      - {$ref: "#/components/parameters/Since"}
      - {$ref: "#/components/parameters/Limit"}
      - {$ref: "#/components/parameters/From"}
      - {$ref: "#/components/parameters/Wait"}
    get:
      operationId: list_notices
      summary: The notices whose last post failed, the newest first
      responses:
        "200":
          description: A page of those in the shards that answered
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Page"
                required: [notices]
                properties:
                  notices: {type: array, items: {$ref: "#/components/schemas/Notice"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: discard_notices
      summary: Forget a page of them
      responses:
        "200": {$ref: "#/components/responses/ChangedNotices"}
        default: {$ref: "#/components/responses/Error"}

  /v1/notices/retry:
    parameters:
      - {$ref: "#/components/parameters/Since"}
      - {$ref: "#/components/parameters/Limit"}
      - {$ref: "#/components/parameters/From"}
      - {$ref: "#/components/parameters/Wait"}
    post:
      operationId: retry_notices
      summary: Post a page of them now, and for another day
      responses:
        "200": {$ref: "#/components/responses/ChangedNotices"}
        default: {$ref: "#/components/responses/Error"}

  /v1/notices/secret:
    get:
      operationId: notice_secret
      summary: The secret with which the caller's notices are signed
      responses:
        "200":
          description: As the libraries of Standard Webhooks take it
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [secret], properties: {secret: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/versions/{bucket}:
    get:
      operationId: describe_versions
      summary: A page of versions with all of their metadata, for `backup`, `restore` and `undelete`
      parameters:
        - {name: bucket, in: path, required: true, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - {name: after, in: query, schema: {type: string}}
        - {name: before, in: query, schema: {type: string}}
        - {name: one_key, in: query, schema: {type: string}}
        - {name: here_only, in: query, schema: {type: string}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: restore_version
      summary: Write a version with its date and ETag, and fire no trigger
      parameters:
        - {name: bucket, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        description: One line of JSON, and then the bytes
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/absent/{bucket}:
    get:
      operationId: describe_key
      summary: The state of a key, which `restore --prefix` names in its write
      parameters:
        - {name: bucket, in: path, required: true, schema: {type: string}}
        - {name: key, in: query, schema: {type: string}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: restore_absent
      summary: Write an object with its ETag if its key is absent, and fire no trigger
      parameters:
        - {name: bucket, in: path, required: true, schema: {type: string}}
        - {name: version, in: query, schema: {type: string}}
        - {name: next_version, in: query, schema: {type: string}}
      requestBody:
        required: true
        description: One line of JSON, and then the bytes
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/deleted/{bucket}:
    get:
      operationId: describe_deleted
      summary: A page of the deletes that can still be undone, for `undelete`
      parameters:
        - {name: bucket, in: path, required: true, schema: {type: string}}
        - {name: since, in: query, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - {name: after, in: query, schema: {type: string}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: undelete
      summary: Put a deleted object or an old version back onto its key
      parameters:
        - {name: bucket, in: path, required: true, schema: {type: string}}
        - {name: since, in: query, schema: {type: string}}
        - {name: key, in: query, schema: {type: string}}
        - {name: last_deleted, in: query, schema: {type: string}}
        - {name: version_id, in: query, schema: {type: string}}
        - {name: replaces, in: query, schema: {type: string}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/uncopied/{bucket}:
    get:
      operationId: describe_overridden
      summary: A page of the keys that were deleted or displaced under an origin
      parameters:
        - {name: bucket, in: path, required: true, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - {name: after, in: query, schema: {type: string}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: restore_delete
      summary: Remember an absent key of a restored bucket as deleted under its origin
      parameters:
        - {name: bucket, in: path, required: true, schema: {type: string}}
        - {name: key, in: query, schema: {type: string}}
      responses:
        "204": {description: Done}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: copy_from_origin
      summary: Copy one object from the origin, and say why if that fails
      parameters:
        - {name: bucket, in: path, required: true, schema: {type: string}}
        - {name: key, in: query, schema: {type: string}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/content/{object}:
    get:
      operationId: back_up_content
      summary: A version's bytes, read as background work
      parameters:
        - {name: object, in: path, required: true, schema: {type: string}}
        - {name: number, in: query, schema: {type: string}}
        - {name: size, in: query, schema: {type: string}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/catalog:
    get:
      operationId: back_up_catalog
      summary: Buckets, functions, keys, presets and triggers
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: restore_entry
      summary: Restore one of those
      parameters:
        - {name: begin, in: query, schema: {type: string}}
      requestBody:
        required: true
        description: One line of JSON, and then a function's module
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/end:
    post:
      operationId: end_restore
      summary: Have the cluster refuse every further restore
      responses:
        "200":
          description: It does
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/modules/{hash}:
    get:
      operationId: back_up_module
      summary: A module as it was deployed, without its debug sections
      parameters:
        - {name: hash, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Its form belongs to the command of the same release
          content: {application/wasm: {}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/upgrade:
    post:
      operationId: finish_upgrade
      summary: Raise the cluster's format to that of its release. After this, no node can go back
      responses:
        "200":
          description: Every node has that format
          content: {application/json: {schema: {type: object, required: [format], properties: {format: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/secrets:
    get:
      operationId: list_secrets
      summary: The names of the secrets. No request returns a value
      responses:
        "200":
          description: The secrets
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [secrets]
                properties:
                  secrets:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, modified]
                      properties: {name: {type: string}, modified: {type: string, format: date-time}}
        default: {$ref: "#/components/responses/Error"}

  /v1/secrets/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    put:
      operationId: put_secret
      summary: Set a secret, and return once no node would send an earlier value
      requestBody:
        required: true
        description: One line of printable ASCII, of at most 8 KiB
        content:
          text/plain: {}
      responses:
        "200":
          description: It has been set
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [name], properties: {name: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_secret
      summary: Delete a secret
      responses:
        "200":
          description: It has been deleted
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [deleted], properties: {deleted: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys:
    post:
      operationId: create_key
      summary: Make a key that may do only what the body lists
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Key", unevaluatedProperties: false}
      responses:
        "201":
          description: Its credentials, which no other reply holds
          content:
            application/json:
              schema:
                type: object
                required: [token, access_key, secret_key]
                maxProperties: 3
                additionalProperties: {type: string}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: list_keys
      summary: The keys that have been made and not revoked
      responses:
        "200":
          description: The keys, without their secrets
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [keys]
                properties:
                  keys:
                    type: array
                    items:
                      $ref: "#/components/schemas/Key"
                      unevaluatedProperties: false
                      required: [access_key, name, created, read, write, invoke, monitor]
                      properties:
                        access_key: {type: string}
                        created: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys/{access_key}:
    delete:
      operationId: revoke_key
      summary: Revoke a key and the URLs that it signed, and return once no node would accept them
      parameters:
        - {name: access_key, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Revoked
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [revoked]
                properties:
                  revoked: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/invocations/{id}:
    get:
      operationId: find_invocation
      summary: An accepted invocation's record, whatever its state; 404 if it has not been accepted
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The record
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Invocation"
                properties: {state: {enum: [succeeded, failed, pending]}}
        default: {$ref: "#/components/responses/Error"}

  /v1/origins/{bucket}:
    parameters:
      - {name: bucket, in: path, required: true, schema: {type: string}}
    put:
      operationId: put_origin
      summary: Have the bucket follow a bucket in another S3 store. Returns once every node serves that one's objects
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [endpoint, bucket, access_key, secret_key]
              properties:
                endpoint: {type: string, description: A URL without a path. It may be neither link-local nor this cluster's own}
                bucket: {type: string}
                region: {type: [string, "null"], default: us-east-1}
                access_key: {type: string}
                secret_key: {type: string}
                copy_rest: {type: boolean, default: false}
                bytes_per_second: {type: [integer, "null"], minimum: 1, description: Limits copy_rest}
                fire_triggers: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/Origin"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: find_origin
      summary: The bucket's origin, and how far the copy has got
      responses:
        "200": {$ref: "#/components/responses/Origin"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_origin
      summary: Stop following the origin. Objects that have not been copied can then no longer be read here
      parameters:
        - {name: forget_deletes, in: query, schema: {type: boolean, default: false}, description: Following again then brings back the keys that were deleted here}
      responses:
        "204": {description: The bucket has no origin}
        default: {$ref: "#/components/responses/Error"}

  /v1/buckets/{bucket}/index:
    parameters:
      - {name: bucket, in: path, required: true, schema: {type: string}}
    put:
      operationId: choose_index
      summary: Choose which names of the bucket are indexed. Indexes are built and removed in the background
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [mode]
              properties:
                mode: {enum: [auto, full, "off"]}
      responses:
        "200": {$ref: "#/components/responses/Indexes"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: find_index
      summary: The bucket's indexes
      responses:
        "200": {$ref: "#/components/responses/Indexes"}
        default: {$ref: "#/components/responses/Error"}

  /v1/buckets/{bucket}/scan:
    get:
      operationId: scan_bucket
      summary: The bucket's objects in no order, from one shard at a time
      parameters:
        - {name: bucket, in: path, required: true, schema: {type: string}}
        - {name: prefix, in: query, description: Of the keys. Give the same for every page, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: parts, in: query, description: Divides the scan into so many, schema: {type: integer, minimum: 1, maximum: 1000000}}
        - {name: part, in: query, description: "The one to begin, counted from 0", schema: {type: integer, minimum: 0}}
        - {name: from, in: query, description: The `next` of the page before, schema: {type: string}}
      responses:
        "200":
          description: A page, which may be empty though more follow
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [objects, next]
                properties:
                  objects:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [key, version, size, etag, modified]
                      properties:
                        key: {type: string}
                        version: {type: integer}
                        size: {type: integer}
                        etag: {type: string}
                        modified: {type: string}
                  next: {type: [string, "null"], description: Null after the last page}
        default: {$ref: "#/components/responses/Error"}

  /v1/objects/{name}/replicas:
    get:
      operationId: replicas
      summary: The nodes that hold a key, or would hold it
      parameters:
        - {name: name, in: path, required: true, description: BUCKET/KEY, schema: {type: string}}
      responses:
        "200":
          description: The holders, and their leader if they have one
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [nodes, leader]
                properties:
                  nodes: {type: array, items: {type: string}}
                  leader: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster:
    get:
      operationId: cluster
      summary: The cluster's nodes and the state of its shards
      responses:
        "200":
          description: As fresh as can be had within two seconds
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/init:
    post:
      operationId: init
      summary: Found the cluster of this node's seeds
      description: It gets 409 if there is a cluster already, and 503 while a seed does not answer. It is safe to ask again.
      responses:
        "200":
          description: The storage nodes that the new cluster begins with
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [storage]
                properties:
                  storage: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{name}/drain:
    post:
      operationId: drain
      summary: Have a node's replicas moved away. It is safe to ask again
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "202":
          description: Begun. It is done when /v1/cluster shows the node as drained
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [draining]
                properties:
                  draining: {type: string}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancel_drain
      summary: Have a draining node take its share of replicas again. It is safe to ask again
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The node is not draining
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [cancelled]
                properties:
                  cancelled: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{names}/trust:
    post:
      operationId: trust
      summary: Say that these nodes' disks were not restored from copies, so that they stop waiting for their witnesses
      description: If one of them was, saved writes can be lost. It does nothing to a node that is not waiting.
      parameters:
        - {name: names, in: path, required: true, description: With commas between them, schema: {type: string}}
      responses:
        "200":
          description: Those of the nodes that were waiting
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [trusted]
                properties:
                  trusted: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{names}/gone:
    post:
      operationId: revive
      summary: Say that these nodes' disks are gone for good, and revive each shard that lost its majority from its last copy
      description: >-
        Saved writes that the newest copy lacks are lost. It gets 503 while another storage node does not answer or a choice is open,
        and 409, after reviving the rest, if some group has no copy left. It is safe to ask again.
      parameters:
        - {name: names, in: path, required: true, description: With commas between them, schema: {type: string}}
        - {name: dry_run, in: query, description: Only make the plan, schema: {type: boolean}}
        - {name: empty, in: query, description: "Groups that begin with nothing if no copy is left, with commas between them", schema: {type: string}}
        - {$ref: "#/components/parameters/UseDamaged"}
        - {$ref: "#/components/parameters/UseSound"}
      responses:
        "200": {$ref: "#/components/responses/Revival"}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/revive:
    post:
      operationId: revive_restored
      summary: Revive without giving up any node, as after a restore of disks that are older than the map. 409 `NoCopyLeft` names groups that stay down
      parameters:
        - {name: dry_run, in: query, description: Only make the plan, schema: {type: boolean}}
        - {name: empty, in: query, description: "Groups that begin with nothing if no copy is left, with commas between them", schema: {type: string}}
        - {$ref: "#/components/parameters/UseDamaged"}
        - {$ref: "#/components/parameters/UseSound"}
      responses:
        "200": {$ref: "#/components/responses/Revival"}
        default: {$ref: "#/components/responses/Error"}

  /v1/objects/{name}/split:
    post:
      operationId: split
      summary: Split the shard that a key belongs to. A cluster that grows does this by itself
      parameters:
        - {name: name, in: path, required: true, description: BUCKET/KEY, schema: {type: string}}
      responses:
        "202":
          description: Begun. It is done when /v1/cluster counts one more shard
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [splitting]
                properties:
                  splitting: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/node/placement:
    put:
      operationId: use_placement
      summary: Change this node's placement rule until it restarts
      requestBody:
        required: true
        content:
          text/plain:
            schema: {enum: [adaptive, ship, pull, route]}
      responses:
        "200":
          description: The rule that is now in use
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [placement]
                properties:
                  placement: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/health:
    get:
      operationId: health
      summary: Whether this node is ready for requests
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/Health"}

  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics, for Prometheus
      responses:
        "200": {description: The text format, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}

  /console:
    get:
      operationId: console
      summary: The web console. The page holds no data, and comes with the 401 too, so that a browser can ask for the token
      responses:
        "200": {description: The page, content: {text/html: {}}}
        default: {description: The same page, content: {text/html: {}}}

  /v1/activity:
    get:
      operationId: activity
      summary: What the nodes are doing. It costs a message to each
      responses:
        "200":
          description: The nodes that answered within a second. Totals count from a node's start
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Activity"}
        default: {$ref: "#/components/responses/Error"}

  /v1/statistics:
    get:
      operationId: statistics
      summary: The last hour's invocations in the whole cluster. It costs a message to each node, and may be some seconds old
      responses:
        "200":
          description: What the nodes that answered have counted since they started
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Statistics"}
        default: {$ref: "#/components/responses/Error"}

  /v1/openapi.yaml:
    get:
      operationId: openapi
      summary: This file
      responses:
        "200": {description: OpenAPI 3.1, content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1:
    get:
      operationId: index
      summary: The endpoints that this node serves
      responses:
        "200":
          description: Each operation's method and path, by its id
          content:
            application/json:
              schema: {type: object, additionalProperties: {type: string}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
    awsSignature: {type: apiKey, in: header, name: Authorization, description: AWS Signature Version 4}

  parameters:
    Since: {name: since, in: query, description: Only invocations that were sent from then on, schema: {type: string, format: date-time}}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    From: {name: from, in: query, description: The `next` of the page before, schema: {type: string}}
    Wait: {name: wait, in: query, description: Seconds to wait for each shard, schema: {type: integer, minimum: 1, maximum: 40, default: 4}}
    UseDamaged: {name: use_damaged, in: query, description: "Groups that take their newest copy though it is damaged, with commas between them", schema: {type: string}}
    UseSound: {name: use_sound, in: query, description: "Groups that take an older copy if the newest is damaged, with commas between them", schema: {type: string}}
    FunctionName:
      name: name
      in: path
      required: true
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$"}

  responses:
    Origin:
      description: The counts are those of the last whole pass through the origin's listing, or of the first so far
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [state, endpoint, bucket, objects, copied, changed_here, failed, failures]
            properties:
              state: {enum: [following, copying, done]}
              endpoint: {type: string}
              bucket: {type: string}
              region: {type: string}
              copy_rest: {type: boolean}
              bytes_per_second: {type: [integer, "null"]}
              fire_triggers: {type: boolean}
              passes: {type: integer, description: That have ended}
              listed_in_this_pass: {type: integer}
              objects: {type: integer, description: "Each is copied, changed here or failed"}
              copied: {type: integer, description: Here with the origin's ETag and size}
              copied_bytes: {type: integer}
              changed_here: {type: integer, description: Written or deleted here}
              failed: {type: integer}
              failures:
                type: array
                maxItems: 100
                items:
                  type: object
                  required: [key, reason]
                  properties:
                    key: {type: string}
                    reason: {type: string}
              stalled: {type: [string, "null"], description: Why the copy stands still}
    Indexes:
      description: The bucket's mode and its indexes
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [mode, indexes]
            properties:
              mode: {enum: [auto, full, "off"]}
              indexes:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [folder_shape, state]
                  properties:
                    folder_shape: {type: [string, "null"], description: "An extension or a depth, or null for the index of all keys"}
                    state: {enum: [building, ready, retiring]}
    Revival:
      description: The plan, and the groups that this call revived
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [revived, steps, banned, without_copy, damaged, choices, still_checking]
            properties:
              revived: {type: array, items: {type: string}}
              steps:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [group, node, loses]
                  properties:
                    group: {type: string}
                    node: {type: string}
                    folder: {type: [string, "null"], description: "Where the copy is in that node's data folder"}
                    loses: {type: string}
              banned: {type: array, items: {type: string}}
              without_copy: {type: array, items: {type: string}}
              still_checking: {type: array, items: {type: string}, description: Shards that have yet to list their calls that have lost writes}
              damaged:
                type: array
                description: Copies that failed their check
                items:
                  type: object
                  additionalProperties: false
                  required: [group, node, folder, last_entry, is_used]
                  properties:
                    group: {type: string}
                    node: {type: string}
                    folder: {type: string}
                    last_entry: {type: integer}
                    is_used: {type: boolean}
              choices:
                type: array
                description: Groups whose newest copy is damaged. Nothing is revived until each is named to `use_damaged` or `use_sound`
                items:
                  type: object
                  additionalProperties: false
                  required: [group, copies]
                  properties:
                    group: {type: string}
                    copies: {type: string, description: "Where the two copies are, and what each loses"}
    TriggerFailures:
      description: The failures in the shards that answered
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [failures, next, unreachable_shards]
            properties:
              failures: {type: array, items: {$ref: "#/components/schemas/TriggerFailure"}}
              next: {type: [string, "null"], description: Null after the last page}
              unreachable_shards: {type: integer}
    DiscardedFailures:
      description: How many were discarded. If a shard was unreachable, ask again later
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [discarded, unreachable_shards]
            properties:
              discarded: {type: integer}
              unreachable_shards: {type: integer}
    RetriedFailures:
      description: How many were retried. If a shard was unreachable, ask again later
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [retried, unreachable_shards]
            properties:
              retried: {type: integer}
              unreachable_shards: {type: integer}
    Deleted:
      description: Deleted
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [deleted]
            properties:
              deleted: {type: string}
    Job:
      description: The job. The reply to a change asks no shard, so its counts are 0 and its state is never `done`
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Job"}
    Workflow:
      description: The workflow's record
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Workflow"}
    ChangedNotices:
      description: It has dealt with one page. If any change is unconfirmed or a shard was unreachable, ask again later
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Page"
            required: [changed, unconfirmed]
            properties: {changed: {type: integer}, unconfirmed: {type: integer}}
    Error:
      description: Not done, unless the status is 500 or 504, when it may have been
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [error]
            properties:
              error: {$ref: "#/components/schemas/Problem"}
    Failed:
      description: Final. It wrote nothing, and never will. Only the code writes_lost, or a record from format V37, may come with writes
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Invocation", properties: {state: {const: failed}, error: {type: object}}}
    Function:
      description: One version of a function
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Function"}
    Health:
      description: Readiness
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [ready]
            properties:
              ready: {type: boolean}
              reason: {enum: [joining, waiting_for_witnesses, starved, starting, isolated, lease_expired, damaged, warming_up], description: Only if it is not ready}
              message: {type: string}

  schemas:
    Preset:
      type: object
      additionalProperties: false
      required: [prefix, function]
      properties:
        name: {type: string, readOnly: true}
        prefix: {type: string, description: "BUCKET/START, of its sources"}
        function: {type: string}
        arguments: {type: object, description: Without source and output}
        read: {type: array, items: {type: string}, description: Further prefixes that the function may read}
        max_age_seconds: {type: integer, minimum: 0}
        public: {type: boolean, default: false}
        as_written: {type: boolean, description: "Accepts what looks mistyped, such as one output for all objects"}

    Problem:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}

    Function:
      type: object
      additionalProperties: false
      required: [name, version, sha256, deployed, limits, grants, engine, compile_error, start_up_error]
      properties:
        name: {type: string}
        version: {type: integer, description: "Rises with each deployment, not always by one"}
        sha256: {type: string}
        deployed: {type: string, format: date-time}
        limits:
          type: object
          required: [memory_bytes, cpu_ms, output_bytes, written_bytes, effects]
          additionalProperties: {type: integer}
        grants:
          type: object
          required: [read, write]
          additionalProperties: {$ref: "#/components/schemas/Prefixes"}
        fetch: {type: [array, "null"], items: {type: string}, description: The origins that it may ask}
        secrets: {type: [array, "null"], items: {type: string}}
        settings: {type: [object, "null"], additionalProperties: {type: string}, description: "Null, as are `fetch` and `secrets`, for a key that may neither invoke nor deploy it"}
        engine: {enum: [native, jvm], description: The fastest engine that it has been compiled for}
        compile_error: {type: [string, "null"], description: Why the native compiler rejected it}
        start_up_error: {type: [string, "null"], description: "Why its start-up could not be captured, so that each call runs it"}

    DeploymentProgress:
      type: object
      additionalProperties: false
      required: [stage]
      properties:
        stage: {enum: [preparing, queued, compiling, no_native_code, starting_up, taking_over, spreading, deployed, failed]}
        detail: {type: string, description: "For people to read, in every line but the last"}
        function: {$ref: "#/components/schemas/Function", description: Once it is deployed}
        status: {type: integer, description: "If it failed, the status that a plain reply would have had"}
        error: {$ref: "#/components/schemas/Problem"}

    Prefixes:
      description: "Each is `*`, `BUCKET`, or `BUCKET/` and the start of a key"
      type: array
      items: {type: string}

    Key:
      type: object
      properties:
        name: {type: string, description: For people}
        read: {$ref: "#/components/schemas/Prefixes"}
        write: {$ref: "#/components/schemas/Prefixes"}
        invoke: {type: array, items: {type: string}, description: "The names of functions, or `*`"}
        deploy: {type: array, items: {type: string}, description: "How the names of the functions that it may deploy begin, or `*`"}
        monitor: {type: boolean, description: Whether it may see metrics and the state of the cluster}
        read_versions: {type: boolean, description: Whether it may list and read old versions of what it may read}
        delete_versions: {type: boolean, description: Whether it may delete versions of what it may write for good}

    Page:
      type: object
      required: [next, unreachable_shards]
      properties:
        next: {type: [string, "null"], description: "Null after the last page. A page may be short, or empty, and not be the last"}
        unreachable_shards: {type: integer}
    Notice:
      type: object
      additionalProperties: false
      required: [invocation, sent, url, attempts, error, next_attempt]
      properties:
        invocation: {type: string}
        sent: {type: string, format: date-time, description: When its invocation was}
        url: {type: string}
        attempts: {type: integer}
        error: {type: string}
        next_attempt: {type: [string, "null"], description: Null once it has been given up}
    Workflow:
      type: object
      additionalProperties: false
      required: [id, function, function_version, state, run, steps, children, children_ended, children_failed, cancelling, wakes, result, error, log, cpu_micros, arguments, started, ended, access_key]
      properties:
        id: {type: string}
        function: {type: string}
        function_version: {type: integer}
        state: {enum: [running, succeeded, failed, cancelled]}
        steps: {type: integer, description: How many of its own steps have been committed}
        children: {type: integer, description: "How many it has called, with their own"}
        children_ended: {type: integer}
        children_failed: {type: integer, description: "Of those that have ended, with those that were cancelled"}
        run: {type: string, description: "Names its present run, for a cancel or a retry"}
        cancelling: {type: boolean}
        wakes: {type: [string, "null"], description: When its sleep ends}
        result: {type: [string, "null"], description: What it printed in all of its steps}
        error: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/Problem"}]}
        log: {type: string, description: The standard error of its last step}
        cpu_micros: {type: integer, description: Of all its steps and its children's}
        arguments: {}
        started: {type: string, format: date-time}
        ended: {type: [string, "null"]}
        access_key: {type: [string, "null"]}
    TriggerRequest:
      type: object
      additionalProperties: false
      required: [prefix, function]
      properties:
        prefix: {type: string, description: "BUCKET/START"}
        suffixes: {type: array, items: {type: string}, description: "Only keys that end so, in upper or lower case"}
        "on": {type: array, items: {enum: [write, delete]}, default: [write]}
        existing: {type: boolean, description: Only for a trigger. It also runs once for each object that is there already}
        function: {type: string}
        arguments: {type: object, description: "In its strings, {object}, {key}, {version} and {event} are filled in"}
        rate: {type: [number, "null"], minimum: 0.01, description: The most invocations to begin in a second}
        notify: {type: [string, "null"], description: A URL to which the record of each invocation is posted}
        workflow: {type: boolean, description: Each event starts a workflow}
        as_written: {type: boolean, description: "Accepts what looks mistyped, such as one output for all objects"}
    Job:
      type: object
      additionalProperties: false
      required: [name, prefix, suffixes, function, arguments, rate, notify, access_key, modified, stalled, state, succeeded, failed, running, total, unreachable_shards]
      properties:
        notify: {type: [string, "null"]}
        workflow: {type: boolean}
        name: {type: string}
        prefix: {type: string}
        suffixes: {type: array, items: {type: string}}
        function: {type: string}
        arguments: {type: [object, "null"], description: "Null, as is `notify`, for a key that only monitors it"}
        rate: {type: [number, "null"]}
        access_key: {type: [string, "null"]}
        modified: {type: string, format: date-time}
        stalled: {enum: [no_such_function, key_revoked, null]}
        state: {enum: [running, paused, done]}
        succeeded: {type: integer}
        failed: {type: integer}
        running: {type: integer}
        total: {type: [integer, "null"], description: Null until every shard has counted its objects}
        unreachable_shards: {type: integer, description: How many shards these counts leave out}
    Trigger:
      type: object
      additionalProperties: false
      required: [name, prefix, function, arguments, access_key, modified, stalled, backlog, suffixes, "on", existing, rate, notify]
      properties:
        notify: {type: [string, "null"]}
        workflow: {type: boolean}
        suffixes: {type: array, items: {type: string}}
        "on": {type: array, items: {enum: [write, delete]}}
        existing: {type: boolean}
        rate: {type: [number, "null"]}
        name: {type: string}
        prefix: {type: string}
        function: {type: string}
        arguments: {type: [object, "null"], description: "Null, as is `notify`, for a key that only monitors it"}
        access_key: {type: [string, "null"], description: "The key that made it, or null for the cluster's owner"}
        modified: {type: string, format: date-time}
        stalled: {enum: [no_such_function, key_revoked, null]}
        backlog:
          description: Null in the reply to a PUT
          type: [object, "null"]
          additionalProperties: false
          required: [waiting, running, age_seconds, failed, dropped_failures, unreachable_shards]
          properties:
            waiting: {type: integer}
            running: {type: integer}
            age_seconds: {type: number}
            failed: {type: integer}
            dropped_failures: {type: integer, description: Those that format V37 dropped before an upgrade}
            unreachable_shards: {type: integer, description: How many shards these counts leave out}
    TriggerFailure:
      type: object
      additionalProperties: false
      required: [object, version, event, written, error, invocation, writes, unlisted_writes, committed_steps, would_repeat_writes]
      properties:
        event: {enum: [write, delete]}
        object: {type: string}
        version: {type: integer}
        written: {type: string, format: date-time}
        error: {$ref: "#/components/schemas/Problem"}
        invocation: {type: [string, "null"], description: "Its id, or null if the function was not invoked"}
        writes: {type: array, items: {type: string}, description: "Empty, unless it failed under format V37. Then the object of each write that it had made, as far as they fit in 96 KiB"}
        unlisted_writes: {type: integer, description: "How many did not fit. The invocation's record has them all"}
        committed_steps: {type: [integer, "null"], description: "Of its workflow, whose writes stay and are not listed. Null if an earlier release did not count them"}
        would_repeat_writes: {type: boolean, description: "A retry passes over it, unless it has `writes_lost`"}
    Invocation:
      type: object
      additionalProperties: false
      required: [id, state, result, writes, error, trace, function, function_version, log, attempts, reused, cpu_micros, arguments, sent, access_key]
      properties:
        arguments: {description: "Null once it has succeeded, unless it has a notice"}
        sent: {type: [string, "null"], format: date-time}
        access_key: {type: [string, "null"], description: "Its caller's, or null for the cluster's owner"}
        id: {type: [string, "null"], description: Null only for a send that was refused before its key was read}
        state: {enum: [succeeded, failed, pending, refused, unknown]}
        result: {type: [string, "null"], description: What the function printed}
        writes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [key, version]
            properties:
              key: {type: string}
              version: {type: integer}
              size: {type: integer, description: "Of that version, if an append made it"}
        error:
          oneOf: [{$ref: "#/components/schemas/Problem"}, {type: "null"}]
        trace: {type: array, items: {$ref: "#/components/schemas/Hop"}}
        function: {type: [string, "null"]}
        function_version: {type: [integer, "null"]}
        log: {type: [string, "null"], description: What the function printed to its standard error. That of a failure begins with its standard output}
        attempts: {type: integer}
        cpu_micros: {type: integer, description: The CPU time of the function's own code in the attempt that ended it}
        reused: {type: boolean, description: It took over the computing of an invocation that had looked at the same things}

    Hop:
      type: object
      additionalProperties: false
      required: [effect, key, node, placement, continuation_bytes, at_micros, task]
      properties:
        effect: {type: string}
        key: {type: string}
        node: {type: string, description: Where the function resumed}
        placement: {enum: [local, ship, pull]}
        continuation_bytes: {type: integer, description: "Exact if it was shipped, and otherwise an estimate"}
        at_micros: {type: integer, description: "When it resumed, since the attempt began"}
        task:
          type: integer
          description: Which task of a fork made it, from 1, or 0 for the function itself. A fork's own hop follows its tasks'

    Activity:
      type: object
      additionalProperties: false
      required: [nodes, hot_objects]
      properties:
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, clock_millis, cpu_millis, cores, attempts, shipped_bytes, pulled_bytes, not_ready]
            properties:
              name: {type: string}
              not_ready:
                type: [object, "null"]
                description: What its own health check says
                properties: {reason: {type: string}, message: {type: string}}
              clock_millis: {type: integer, description: "When it answered, on a steady clock of its own"}
              uptime_millis: {type: integer}
              led_shards: {type: integer, description: The shards that it leads now}
              cpu_millis: {type: integer}
              cores: {type: integer}
              attempts: {type: integer, description: Running or parked here now}
              shipped_bytes: {type: integer, description: Of continuations that left this node}
              pulled_bytes: {type: integer, description: "Of objects that it fetched, for functions, clients or repair"}
              release: {type: string}
              disk_free_bytes: {type: integer, description: Of all its disks}
              disk_size_bytes: {type: integer}
        bucket_bytes: {type: object, additionalProperties: {type: integer}, description: "Of all versions, as last counted, without their replicas"}
        hot_objects:
          description: What functions are reading several times a second through some node
          type: array
          items:
            type: object
            additionalProperties: false
            required: [key, reads_per_second]
            properties:
              key: {type: string}
              reads_per_second: {type: number}

    Statistics:
      type: object
      additionalProperties: false
      required: [last_minute, functions, recent, failed, silent_nodes]
      properties:
        last_minute: {type: string, description: The start of the minute with which each series ends}
        functions:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, last_five_minutes, last_hour, minutes]
            properties:
              name: {type: string, description: "Functions beyond the first 64 share the name (others)"}
              last_five_minutes: {$ref: "#/components/schemas/CallTotals"}
              last_hour: {$ref: "#/components/schemas/CallTotals"}
              minutes:
                type: object
                description: Each has 60 numbers, the oldest first
                required: [succeeded, failed, refused, mean_wait_ms]
                additionalProperties: {type: array, items: {type: integer}}
        recent: {type: array, items: {$ref: "#/components/schemas/EndedInvocation"}}
        failed: {type: array, items: {$ref: "#/components/schemas/EndedInvocation"}}
        silent_nodes: {type: array, items: {type: string}, description: Calls that were sent through these are missing}

    CallTotals:
      type: object
      additionalProperties: false
      required: [succeeded, failed, refused, median_wait_ms, tail_wait_ms, longest_wait_ms, cpu_ms]
      properties:
        cpu_ms: {type: integer}
        succeeded: {type: integer}
        failed: {type: integer}
        refused: {type: integer, description: Sends that met overload or an unavailable shard}
        median_wait_ms: {type: integer}
        tail_wait_ms: {type: integer, description: The 99th percentile}
        longest_wait_ms: {type: integer}

    EndedInvocation:
      type: object
      additionalProperties: false
      required: [id, function, ended, wait_ms, error]
      properties:
        id: {type: [string, "null"], description: Null unless the caller could fetch its record}
        function: {type: string}
        ended: {type: string}
        wait_ms: {type: integer}
        error:
          type: [object, "null"]
          properties:
            code: {type: string}
            message: {type: [string, "null"], description: Null whenever the id is}

    Cluster:
      type: object
      additionalProperties: false
      required: [epoch, settled, shards, moving, degraded, availability, map_group, nodes]
      properties:
        epoch: {type: integer}
        settled: {type: boolean, description: Every group is whole and nothing is moving}
        shards: {type: integer}
        moving: {type: integer, description: Groups whose replicas are being moved}
        degraded: {type: integer, description: Groups with a voter that is suspect or lost or waiting or behind}
        availability:
          type: object
          additionalProperties: false
          required: [shards, tolerated_failures, message]
          properties:
            shards: {type: integer, description: Those in which a majority votes}
            tolerated_failures: {type: integer, description: How many more nodes may fail before one of those stops}
            message: {type: string}
        map_group: {type: array, items: {type: string}}
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, id, role, rack, address, state, replicas, leaders, waiting_for, advice, drain_obstacles, lost_files]
            properties:
              name: {type: string}
              id: {type: string}
              role: {enum: [storage, compute]}
              rack: {type: string}
              address: {type: string}
              state: {enum: [up, waiting, starved, behind, suspect, lost, draining, drained]}
              replicas: {type: integer}
              leaders: {type: integer, description: "The shards that prefer it as their leader, or 0 while it does not vote"}
              waiting_for: {type: array, items: {type: string}, description: The witnesses without which it does not vote}
              advice: {type: string, description: Why it waits for its witnesses and what ends that}
              drain_obstacles: {type: array, items: {type: string}, description: What keeps its replicas and files from moving away if they should}
              lost_files: {type: integer, description: Files of its shards that no storage node has whole. It counts up to 1024 for each shard}
