openapi: 3.1.0
info:
  title: Crossflow node API
  version: "1"
  description: HTTP/1.1 on the node's Unix socket. The node authorizes each connection by its user and groups, and refuses with status 403.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://localhost
paths:
  /v1/transfers:
    post:
      operationId: submitFile
      summary: Submit a file. A success means that the spool holds it durably.
      description: >
        Each further query parameter named metadata.KEY sets one metadata value. With Content-Length and
        "Expect: 100-continue", a refusal arrives before the body is sent. The body is the whole file, so Content-Range,
        a compression header, multipart/form-data, a wrong Content-MD5 or invalid product metadata gives status 400.
        A chunked body may pause for any time, and any other for 10 minutes plus one second for each MiB of its length.
        Status 500 means that the disk failed, and no retry helps after a 4xx status. A file ID whose transfer is
        cancelling, cancelled, evicted, expired or conflict gives status 409.
        After status 503 the spool may hold the file, so repeat it
        with the same file_id.
      parameters:
        - { name: tenant, in: query, required: true, schema: { type: string } }
        - name: file_id
          in: query
          description: Makes a retry safe. The default is a random ID.
          schema: { type: string }
        - name: name
          in: query
          description: Relative path of the released file. The default is the file ID.
          schema: { type: string }
        - { name: priority, in: query, schema: { $ref: "#/components/schemas/Priority" } }
        - name: deadline_s
          in: query
          description: Seconds from now. Within a priority, the earliest deadline goes first.
          schema: { type: number, minimum: 0, maximum: 31536000 }
        - name: deadline
          in: query
          description: Instead of `deadline_s`. At most 365 days ahead. A file whose deadline has passed is still delivered.
          schema: { type: string, format: date-time }
        - name: evictable
          in: query
          description: A full spool may delete the file for one of the same tenant with a higher priority.
          schema: { type: boolean, default: false }
        - name: expire
          in: query
          description: A duration with the unit s, m, h or d, or a time with a zone. An undelivered file is then deleted.
          schema: { type: string, examples: [48h, "2027-03-01T12:00:00Z"] }
        - name: descriptor
          in: query
          description: >
            Avoids the copy through the socket. Send the header with "Content-Length: 1" and "Expect: 100-continue", and
            attach a readable descriptor of a regular file as SCM_RIGHTS. The node reads the whole file, moves the
            descriptor's offset to show its progress, and answers "100 Continue". If the file is unchanged, send one
            byte. Otherwise close the connection, and nothing is accepted. With `move`, the node may rename the file
            from its present path into the spool, so confirm only while your path still leads to it, and remove it
            if it is still there. After status 400, as for a file on FUSE, send the contents as a body.
          schema: { enum: [copy, move] }
      requestBody:
        content:
          application/octet-stream: {}
      responses:
        "201": { $ref: "#/components/responses/Submission" }
        "200": { $ref: "#/components/responses/Submission" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: listTransfers
      summary: List transfers by tenant, then file ID. A page shorter than `limit` is the last.
      parameters:
        - { name: tenant, in: query, schema: { type: string } }
        - { name: state, in: query, schema: { $ref: "#/components/schemas/State" } }
        - { name: product, in: query, description: Lists only the files of this product., schema: { type: string } }
        - name: after
          in: query
          description: TENANT/FILE_ID of the last transfer of the previous page.
          schema: { type: string }
        - { name: limit, in: query, schema: { type: integer, minimum: 0, maximum: 1000, default: 1000 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [transfers]
                properties:
                  transfers: { type: array, items: { $ref: "#/components/schemas/Transfer" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers/{tenant}/{file_id}:
    parameters: &transfer_key
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: file_id, in: path, required: true, schema: { type: string } }
    get:
      operationId: getTransfer
      summary: Get a transfer, after waiting up to `timeout_s` for it to become final.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses: &transfer_responses
        "200": { $ref: "#/components/responses/Transfer" }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers/{tenant}/{file_id}/content:
    parameters: *transfer_key
    get:
      operationId: readContent
      summary: Read the spooled copy of a conflict or failed transfer. Any other state gives status 409.
      parameters:
        - { name: offset, in: query, schema: { type: integer, minimum: 0, default: 0 } }
        - { name: length, in: query, schema: { type: integer, minimum: 0, maximum: 1048576, default: 1048576 } }
      responses:
        "200":
          description: The bytes, unverified. There are fewer than `length` only at the end of the file.
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers/{tenant}/{file_id}/pause:
    parameters: *transfer_key
    post:
      operationId: pauseTransfer
      summary: Stop sending a transfer, durably.
      responses: *transfer_responses
  /v1/transfers/{tenant}/{file_id}/resume:
    parameters: *transfer_key
    post:
      operationId: resumeTransfer
      summary: Continue a paused transfer.
      responses: *transfer_responses
  /v1/transfers/{tenant}/{file_id}/priority:
    parameters: *transfer_key
    post:
      operationId: setPriority
      summary: Change a transfer's priority, durably.
      parameters:
        - { name: priority, in: query, required: true, schema: { $ref: "#/components/schemas/Priority" } }
      responses: *transfer_responses
  /v1/transfers/{tenant}/{file_id}/cancel:
    parameters: *transfer_key
    post:
      operationId: cancelTransfer
      summary: Enter the state `cancelling`. The ground then decides between `cancelled` and `acknowledged`.
      responses: *transfer_responses
  /v1/transfers/{tenant}/{file_id}/discard:
    parameters: *transfer_key
    post:
      operationId: discardTransfer
      summary: Cancel, and delete the spooled copy without waiting for the ground.
      responses: *transfer_responses
  /v1/events:
    get:
      operationId: pollEvents
      summary: Get the transfers that became final after `cursor`, waiting up to `timeout_s` for the first.
      parameters:
        - name: cursor
          in: query
          description: From the previous response, or `latest`. The default is the start of the node's process.
          schema: { type: string }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: Up to 1,000 events, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [events, cursor, has_gap]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Transfer" } }
                  cursor: { type: string }
                  has_gap:
                    type: boolean
                    description: Events are missing, as after a restart. Get each transfer that you wait for.
        default: { $ref: "#/components/responses/Error" }
  /v1/node:
    get:
      operationId: getNode
      summary: Get the node's identity and statistics. It also serves as a readiness check.
      responses:
        "200":
          description: The statistics of /metrics, in one object per group.
          content:
            application/json:
              schema:
                type: object
                required: [name, role, id, hop_distance, faults, ports, flows]
                properties:
                  name: { type: string }
                  role: { enum: [satellite, station, ground] }
                  id: { type: integer }
                  hop_distance: { type: [integer, "null"] }
                  faults:
                    type: array
                    description: The parts of the node that do not work at present.
                    items:
                      type: object
                      required: [component, message]
                      properties: { component: { type: string }, message: { type: string } }
                  tenants:
                    type: array
                    description: The tenants of the node's policy that the caller may act for.
                    items: { type: string }
                  watches:
                    type: array
                    description: >
                      For each watched directory, its `directory`, `tenant`, `pending_count`, `rejected_count` and
                      `ignored_count`, and in `entries` the `name`, `state` and `reason` of up to 20 entries a state.
                    items: { type: object }
                  ports: { type: array, items: { type: object } }
                  flows: { type: array, items: { type: object } }
                additionalProperties: { type: object }
        default: { $ref: "#/components/responses/Error" }
  /v1/local-files/protected:
    get:
      operationId: listProtectedPaths
      summary: List the satellite's own directories and files, which a client must neither send nor remove.
      responses:
        "200":
          description: Absolute paths, whose last component may be a shell pattern. The nameable ones hold no secret.
          content:
            application/json:
              schema:
                type: object
                required: [paths]
                properties:
                  paths: { type: array, items: { type: string } }
                  nameable_paths: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /v1/local-files/writer:
    get:
      operationId: detectWriter
      summary: Ask the satellite whether any process has a local file open or mapped for writing.
      parameters:
        - { name: path, in: query, required: true, schema: { type: string }, description: An absolute path. }
        - name: version
          in: query
          required: true
          schema: { type: string }
          description: The file's st_dev, st_ino and modification time in nanoseconds, in decimal, separated by colons.
      responses:
        "200":
          description: The answer is null if the satellite cannot tell, cannot read the file, or finds another version.
          content:
            application/json:
              schema:
                type: object
                required: [has_writer]
                properties: { has_writer: { type: [boolean, "null"] } }
        default: { $ref: "#/components/responses/Error" }
  /v1/reload:
    post:
      operationId: reloadConfiguration
      summary: Read the configuration file again, and apply its reloadable keys.
      responses:
        "200": { description: The configuration has been applied. }
        "409": { description: The reloadable keys have been applied. The error names the keys that need a restart. }
        default: { $ref: "#/components/responses/Error" }
  /v1/stores:
    get:
      operationId: listStores
      summary: Get the state of a ground node's delivery stores.
      responses:
        "200":
          description: >-
            `catalog`, and the array `stores`, with `location`, `state` (active, draining, retired or lost),
            `unresolved_files`, and `id`, `generation` and `fault`, which may be null; `copies`, `tenant_copies`, and
            `degraded_files`, the number of files that lack a copy. `copies` and `degraded_files` are null while they are unknown.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: addStore
      summary: Create a store for all ground nodes, or let a draining one take files again.
      parameters:
        - { name: location, in: query, required: true, description: "An absolute path or an s3:// URL.", schema: { type: string } }
      responses:
        "200": { description: The store's `index`., content: { application/json: { schema: { type: object } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/stores/retire:
    post:
      operationId: retireStore
      summary: Stop new files to a store, and retire it if it is empty.
      parameters:
        - { name: index, in: query, required: true, schema: { type: integer, minimum: 0 } }
        - { name: lost, in: query, description: Give up the files of a store that no node can use., schema: { type: boolean, default: false } }
      responses:
        "200":
          description: The store's `state`, and while that is draining, its `uploads`, its `copies` and its `releases` by tenant.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/stores/copies:
    post:
      operationId: setCopyCount
      summary: Set in how many stores each new file is before its receipt.
      parameters:
        - { name: count, in: query, required: true, description: A tenant with `default` follows the fleet., schema: { type: string, enum: ["1", "2", default] } }
        - { name: tenant, in: query, description: Omit it for the fleet., schema: { type: string } }
      responses:
        "200": { description: "`tenant` and `copies`, which may be null.", content: { application/json: { schema: { type: object } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/stores/losses:
    get:
      operationId: listLosses
      summary: List the releases that a restored or lost store lacks.
      parameters:
        - { name: cursor, in: query, description: That of the previous page., schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: >-
            `files`; `cursor`, which is null on the last page; `journal_gaps`, the entries whose files are unknown; `unlisted_files`, those of them in a store; and
            `is_complete`, which is false during the search.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/stores/adopt:
    post:
      operationId: adoptStores
      summary: Make each wrong, restored or incomplete store of a ground node the fleet's.
      parameters:
        - { name: index, in: query, description: Only the store with this index., schema: { type: integer, minimum: 0 } }
        - { name: create, in: query, description: Also accept an empty store., schema: { type: boolean, default: false } }
        - { name: lost, in: query, description: The index of a store that is gone for good., schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: The array `adopted`, with the locations that have a new identity.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/stores/skip:
    post:
      operationId: skipStores
      summary: State that the catalog has lost no transaction, so that its recovery omits the failed stores.
      responses:
        "200":
          description: The array `skipped`, with their locations.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/stores/resolve:
    post:
      operationId: resolvePublication
      summary: State whether a tenant has had an unresolved or lost file.
      parameters:
        - { name: tenant, in: query, required: true, schema: { type: string } }
        - { name: file_id, in: query, required: true, schema: { type: string } }
        - { name: outcome, in: query, required: true, schema: { type: string, enum: [published, lost] } }
      responses:
        "200": { description: The recorded answer., content: { application/json: { schema: { type: object } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet:
    get:
      operationId: getFleetState
      summary: Get the node's tenant policy, revocations and contact plan version.
      responses:
        "200":
          description: |
            - node, node_id, neighbor_count: the node, and the number of its sessions.
            - time_ms: the node's Unix time in milliseconds.
            - policy_hash: covers the published settings and revocations.
            - ca_step, ca_id: as in FleetNode, but ca_id is never null.
            - tenants: the terms in effect, with tenant, domain, weight, min_rate_mbps, spool_quota_bytes and
              spool_reserve_bytes.
            - settings: tenant, domain, field, value (null if withdrawn), version, signer and is_overridden.
            - revoked: id and name.
            - nodes: id, name, port_count and domain of this node and, on a ground node, of each announced node.
            - active_plan, contact_count: the plan in use (version, hash, chunk_count) or null, and this node's contacts.
            - newest_plan, stored_chunk_count: the newest known plan, and how much of it has arrived.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/policy-documents:
    get:
      operationId: getPolicyDocuments
      summary: Get the signed settings and revocations.
      responses:
        "200": { description: A DocumentList (src/fleet/channel/fleet.proto)., content: { application/x-protobuf: {} } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: publishPolicyDocuments
      summary: Publish signed settings and revocations, all or none.
      requestBody: { description: A DocumentList of at most 8 MiB., content: { application/x-protobuf: {} } }
      responses:
        "200": { description: The documents are durable on this node. }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/policy-log:
    post:
      operationId: logPolicyDocuments
      summary: On a ground node, order signed settings, revocations and changes of the CA through the catalog, and publish them, all or none.
      requestBody: { description: A DocumentList of at most 8 MiB., content: { application/x-protobuf: {} } }
      responses:
        "200":
          description: >
            The catalog has the documents, and every ground node publishes them, so `is_published` is true.
            Status 409 means that another change came first.
            `backup_error` is present if no store has taken the backup of the change.
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/plan-chunks:
    get:
      operationId: getPlanChunk
      summary: Get one chunk of the newest contact plan.
      parameters:
        - { name: index, in: query, schema: { type: integer, minimum: 0, maximum: 65536, default: 0 } }
      responses:
        "200": { description: A SignedDocument., content: { application/x-protobuf: {} } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: publishPlanChunks
      summary: Publish signed chunks of a contact plan, which takes effect once it is complete.
      requestBody: { description: A DocumentList of at most 8 MiB., content: { application/x-protobuf: {} } }
      responses:
        "200": { description: The chunks are durable on this node. }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/nodes:
    get:
      operationId: listFleetNodes
      summary: On a ground node, get the latest telemetry of every node that it has heard from, ordered by name.
      parameters:
        - { name: details, in: query, description: "Adds links, tenants and errors.", schema: { type: boolean, default: false } }
      responses:
        "200":
          description: The nodes. One whose key is revoked is omitted.
          content:
            application/json:
              schema:
                type: object
                properties:
                  nodes: { type: array, items: { $ref: "#/components/schemas/FleetNode" } }
                  split_domains: { type: array, items: { type: string }, description: Those that only other domains connect. }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/nodes/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    get:
      operationId: getFleetNode
      summary: On a ground node, get the latest telemetry of one node, with its details.
      responses:
        "200": { description: The node., content: { application/json: { schema: { $ref: "#/components/schemas/FleetNode" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/links:
    get:
      operationId: listFleetLinks
      summary: On a ground node, list each direction of every usable link in a compact form.
      responses:
        "200":
          description: >-
            Each link is the sender's ID, the peer's ID, the rate and the capacity, both in bytes a second and net
            of loss. Senders whose telemetry is stale are omitted.
          content:
            application/json:
              schema: { type: object, properties: { links: { type: array, items: { type: array, items: { type: integer } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/tenants:
    get:
      operationId: listFleetTenants
      summary: On a ground node, get the totals of each tenant that has data on any satellite, or has sent any since this node started.
      responses:
        "200":
          description: The tenants. The rates omit satellites whose telemetry is stale.
          content:
            application/json:
              schema:
                type: object
                properties:
                  tenants: { type: array, items: { $ref: "#/components/schemas/FleetTenant" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/latest-release:
    get:
      operationId: getLatestRelease
      summary: On a ground node, get the latest time that a ground node has given a release. `keys revoke` dates no revocation before it.
      parameters:
        - { name: node_id, in: query, required: true, schema: { type: integer } }
        - { name: since, in: query, description: "Ignore earlier releases, which is much faster. As for getFleetUsage.", schema: { type: string } }
      responses:
        "200":
          description: "`time_ms` is Unix time, or 0 without a release. `store_error` is present if the catalog was not read."
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/usage:
    get:
      operationId: getFleetUsage
      summary: On a ground node, get each tenant's released and entitled bytes and its latency, as `crossflow usage --json` does.
      parameters:
        - &since { name: since, in: query, description: "A date, an RFC 3339 time, or an age such as 36h.", schema: { type: string } }
        - &until { name: until, in: query, schema: { type: string } }
      responses: &usage_responses
        "200":
          description: The tenants that have a release or an entitlement in the period.
          content:
            application/json:
              schema:
                type: object
                properties:
                  tenants:
                    type: array
                    items:
                      type: object
                      properties:
                        tenant: { type: string }
                        file_count: { type: integer }
                        size_bytes: { type: integer }
                        entitled_bytes: { type: [integer, "null"] }
                        latency_p50_s: { type: number }
                        latency_p99_s: { type: number }
                        latency_max_s: { type: number }
                        backlogged_s: { type: number }
                        backlogged_rate_mbps: { type: number }
                        late_file_count: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/usage:
    get:
      operationId: getUsage
      summary: As getFleetUsage, with the access rules of listReleases. Only an operator gets entitled_bytes.
      parameters:
        - &release_tenant { name: tenant, in: query, description: Only an operator may omit it., schema: { type: string } }
        - *since
        - *until
      responses: *usage_responses
  /v1/releases:
    get:
      operationId: listReleases
      summary: On a ground node, list one page of releases.
      description: >
        A tenant may list its own. `crossflow releases serve` has the same route on TCP, with the header
        "Authorization: Bearer TOKEN". Each further query parameter named metadata.KEY requires that value.
      parameters:
        - *release_tenant
        - *since
        - *until
        - { name: satellite, in: query, schema: { type: string } }
        - { name: product, in: query, schema: { type: string } }
        - name: order
          in: query
          description: >
            "time" lists oldest first. Poll with "log", whose cursor passes every release, and repeats some only after a
            restore. There, since only sets the start, and until is refused.
          schema: { enum: [time, log], default: time }
        - { name: losses, in: query, description: "With order=time, also list unresolved and lost releases.", schema: { type: boolean, default: false } }
        - { name: cursor, in: query, description: That of the previous page., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 1000 } }
      responses:
        "200":
          description: A page can be short or empty although has_more is true.
          content:
            application/json:
              schema:
                type: object
                properties:
                  releases: { type: array, items: { $ref: "#/components/schemas/Release" } }
                  cursor: { type: string }
                  has_more: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
  /v1/releases/{file_id}:
    get:
      operationId: getRelease
      summary: Get one release. A cancelled file ID gives status 409.
      parameters:
        - { name: file_id, in: path, required: true, schema: { type: string } }
        - { name: tenant, in: query, required: true, schema: { type: string } }
        - { name: check, in: query, description: Fail if its store is wrong or restored., schema: { type: boolean, default: false } }
      responses:
        "200":
          description: The release.
          content: { application/json: { schema: { $ref: "#/components/schemas/Release" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/progress/{id}:
    get:
      operationId: getProgress
      summary: Get the state, progress and estimated arrival of a product, or else of a file. A tenant may ask for its own.
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
        - { name: tenant, in: query, required: true, schema: { type: string } }
      responses:
        "200": { description: The progress., content: { application/json: { schema: { $ref: "#/components/schemas/Progress" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/nodes/{name}/declare-lost:
    post:
      operationId: declareLost
      summary: Declare a silent satellite's open files lost, or the missing files of one in contact (status 409 if it has none).
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      responses:
        "200": { description: "`tenants` has each `tenant`, `file_count` and `size_bytes`. A file accepted after `complete_time` may be unknown." }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/transfers:
    get:
      operationId: listFleetTransfers
      summary: On a ground node, list the open files in the catalog, and the transfers in the latest telemetry.
      parameters:
        - { name: node, in: query, schema: { type: string } }
        - { name: tenant, in: query, schema: { type: string } }
        - name: state
          in: query
          description: The states cancelled, evicted, expired and lost list the files that have ever ended so.
          schema: { $ref: "#/components/schemas/FleetState" }
        - { name: contains, in: query, description: "A part of the file ID, name or product.", schema: { type: string } }
        - &fleet_limit { name: limit, in: query, schema: { type: integer, minimum: 0, maximum: 100000, default: 1000 } }
      responses: &fleet_transfer_responses
        "200":
          description: The matching transfers.
          content:
            application/json:
              schema:
                type: object
                properties:
                  transfers: { type: array, items: { $ref: "#/components/schemas/FleetTransfer" } }
                  match_count: { type: integer, description: Includes those beyond `limit`. }
                  unlisted_count: { type: integer, description: "Open transfers that neither the catalog nor telemetry has. They can be of any tenant and state. The filter `tenant` only omits satellites that report no file of that tenant." }
                  satellites:
                    type: array
                    items:
                      type: object
                      properties:
                        node: { type: string }
                        complete_time: { type: [string, "null"], format: date-time, description: The catalog has each file that it had accepted by then. }
                        is_silent: { type: boolean }
                  catalog_error: { type: [string, "null"], description: "If set, only telemetry is listed." }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/transfers/{file_id}:
    parameters:
      - { name: file_id, in: path, required: true, schema: { type: string } }
    get:
      operationId: findFleetTransfers
      summary: On a ground node, find a file. Unless recent telemetry lists it, this asks all satellites for up to 1.5 s.
      parameters:
        - { name: tenant, in: query, schema: { type: string } }
      responses: *fleet_transfer_responses
  /v1/fleet/search:
    get:
      operationId: searchFleetTransfers
      summary: On a ground node, ask all satellites for the matching files in their spools. This takes 1.5 s.
      description: Each satellite answers with about 20 matches at most, and `unlisted_count` is positive if one has more.
      parameters:
        - { name: contains, in: query, required: true, description: "A part of the file ID, name or product.", schema: { type: string } }
        - { name: node, in: query, schema: { type: string } }
        - { name: tenant, in: query, schema: { type: string } }
        - *fleet_limit
      responses: *fleet_transfer_responses
  /v1/fleet/command-targets:
    get:
      summary: List what signing a command needs
      responses:
        "200":
          description: "`nodes` has each satellite's `name`, `journal_id` and `next_sequence`. `log_error` is set if they may be outdated."
  /v1/fleet/commands:
    get:
      operationId: listCommands
      summary: List the commands of the log that all ground nodes share, and this node's unconfirmed ones, newest first.
      parameters:
        - { name: node, in: query, schema: { type: string } }
        - *fleet_limit
      responses: &command_list_responses
        "200":
          description: The commands.
          content:
            application/json:
              schema: { type: object, properties: { commands: { type: array, items: { $ref: "#/components/schemas/Command" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: submitCommands
      summary: Store signed commands durably on a ground node, all or none. Repeating a request changes nothing.
      requestBody:
        description: A DocumentList of at most 8 MiB. Each document holds a Command (src/fleet/commands/commands.proto).
        content: { application/x-protobuf: {} }
      responses: *command_list_responses
  /v1/fleet/commands/{id}:
    parameters: &command_id
      - { name: id, in: path, required: true, schema: { type: string, pattern: "^[0-9a-f]{16}$" } }
    get:
      operationId: getCommand
      summary: Get a command, after waiting up to `timeout_s` for it to become final.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses: &command_responses
        "200": { description: The command., content: { application/json: { schema: { $ref: "#/components/schemas/Command" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/commands/{id}/withdraw:
    parameters: *command_id
    post:
      operationId: withdrawCommand
      summary: Stop sending a command. A copy that is already on its way can still run.
      responses: *command_responses
  /v1/fleet/rollouts:
    get:
      operationId: listRollouts
      summary: List the rollouts, newest first. To start one, submit commands that share a `nonce` and a `rollout`.
      responses:
        "200":
          description: The rollouts, without their commands.
          content:
            application/json:
              schema: { type: object, properties: { rollouts: { type: array, items: { $ref: "#/components/schemas/Rollout" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/rollouts/{id}:
    parameters: *command_id
    get:
      operationId: getRollout
      summary: Get a rollout with its commands.
      responses: &rollout_responses
        "200": { description: The rollout., content: { application/json: { schema: { $ref: "#/components/schemas/Rollout" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/fleet/rollouts/{id}/stop:
    parameters: *command_id
    post:
      operationId: stopRollout
      summary: Withdraw its unfinished commands. A satellite that has not confirmed its change rolls back after its timeout.
      responses: *rollout_responses
  /v1/fleet/uploads:
    post:
      operationId: addUploadContents
      summary: Store up to 4 GiB on a ground node, for the upload commands that follow.
      requestBody: { content: { application/octet-stream: {} } }
      responses:
        "200":
          description: The contents are durable.
          content: { application/json: { schema: { type: object, properties: { sha256: { type: string } } } } }
        default: { $ref: "#/components/responses/Error" }
  /metrics/fleet:
    get:
      operationId: getFleetMetrics
      summary: On a ground node, get the telemetry of all nodes in the Prometheus text format.
      responses:
        "200": { description: The metrics., content: { text/plain: {} } }
  /metrics:
    get:
      operationId: getMetrics
      summary: Get the statistics in the Prometheus text format.
      responses:
        "200": { description: The metrics., content: { text/plain: {} } }
components:
  parameters:
    Timeout: { name: timeout_s, in: query, schema: { type: number, minimum: 0, maximum: 300, default: 0 } }
  responses:
    Transfer:
      description: The transfer.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Transfer" }
    Submission:
      description: Status 201 for a new file, or 200 if the node already had this file ID with these contents.
      content:
        application/json:
          schema:
            allOf:
              - $ref: "#/components/schemas/Transfer"
              - { type: object, required: [is_duplicate], properties: { is_duplicate: { type: boolean } } }
    Error:
      description: 400 invalid_argument, 403 unauthenticated, 404 not_found, 409 conflict, 500 io, 503 unavailable or 507 no_space.
      headers:
        Retry-After: { description: Seconds; only with 503 and 507., schema: { type: integer } }
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties: { code: { type: string }, message: { type: string } }
  schemas:
    Priority: { enum: [bulk, normal, urgent], default: normal }
    State:
      description: The last four are final. Only a new submission of the file ID returns an acknowledged or failed transfer to queued.
      enum: [queued, sending, awaiting_receipt, paused, cancelling, acknowledged, cancelled, conflict, failed,
             evicted, expired]
    Release:
      description: A manifest. The receipt signs the fields from format_version to release_time.
      type: object
      properties:
        format_version: { type: integer }
        state: { const: released }
        tenant: { type: string }
        file_id: { type: string }
        manifest_hash: { type: string, description: The hash that the satellite's acknowledgement names. }
        name: { type: string }
        size: { type: integer }
        sha256: { type: string, description: As sha256sum prints it. }
        metadata:
          description: >
            The sender's keys and values. crossflow.replaces is the ID of a lost file that this one delivers again, or
            of the product's member that `fleet resend` has copied.
          type: object
          additionalProperties: { type: string }
        satellite: { type: string }
        accept_time: { type: string, format: date-time, description: By the satellite's clock. }
        release_time: { type: string, format: date-time, description: By the ground node's clock. }
        deadline: { type: string, format: date-time, description: Not covered by the receipt. }
        receipt:
          description: The ground node's signature and certificate, in hexadecimal.
          type: object
          properties: { signature: { type: string }, certificate: { type: string } }
        attempt: { type: string }
        path: { type: string, description: Relative to the store. }
        location: { type: string }
        loss: { enum: [unresolved, lost, missing] }
        store_retired: { type: boolean }
        copies: { type: array, description: "The `store` and `path` of each further copy.", items: { type: object } }
    FleetNode:
      type: object
      properties:
        name: { type: string }
        id: { type: integer }
        role: { enum: [satellite, station, ground] }
        version: { type: string }
        domain: { type: [string, "null"] }
        age_s: { type: number, description: Time since the node made this report. }
        is_stale: { type: boolean, description: The next report is overdue. }
        uptime_s: { type: integer }
        hop_distance: { type: [integer, "null"] }
        spool_capacity_bytes: { type: integer }
        spool_used_bytes: { type: integer }
        seconds_until_full: { type: [integer, "null"], description: "Until the first tenant is refused, at the last minute's growth. Null without growth." }
        undeliverable_transfers: { type: integer, description: Conflicting or damaged files that are still in the spool. }
        full_quotas:
          type: array
          description: The tenants that are refused, or use at least 90% of the space that they may use.
          items:
            type: object
            properties:
              tenant: { type: string }
              spool_bytes: { type: integer }
              limit_bytes: { type: integer }
              is_refused: { type: boolean, description: The file that was refused last still does not fit. }
        open_transfers: { type: integer }
        is_store_down: { type: boolean, description: A ground node's delivery store fails. }
        port_count: { type: integer }
        session_count: { type: integer }
        policy_version: { type: integer }
        plan_version: { type: integer }
        revocation_count: { type: integer }
        ca_step: { enum: [unsupported, original, staged, switched, retired, unknown], description: "The last step of `keys rotate-ca` that the node has." }
        ca_id: { type: [string, "null"], description: "The newest CA, unless that is the first." }
        encryption: { enum: [unsupported, "off", installation, daily, reserve, unknown], description: "The key for which a satellite encrypts. Another node is daily once it has the ground's keys." }
        journal_id: { type: [string, "null"], description: In hexadecimal. Each command for the satellite names it. }
        faults:
          type: array
          items: { type: object, properties: { component: { type: string }, message: { type: string } } }
        links:
          type: array
          description: One for each port. This and the following fields are the node's details.
          items:
            type: object
            properties:
              peer_id: { type: [integer, "null"], description: Null without a session. }
              peer: { type: [string, "null"], description: Also null if the ground has not heard from the peer. }
              is_usable: { type: boolean }
              capacity_bytes_per_second: { type: integer }
              sent_bytes_per_second: { type: integer }
              loss_ratio: { type: number }
              round_trip_seconds: { type: number }
        tenants: { type: array, items: { $ref: "#/components/schemas/FleetTenant" } }
        errors: { type: array, description: "Up to five error lines of the last hour, newest first.", items: { type: string } }
    FleetTenant:
      type: object
      properties:
        tenant: { type: string }
        spool_bytes: { type: integer }
        unsent_bytes: { type: integer }
        share_bytes_per_second: { type: integer }
        sent_bytes_per_second: { type: integer }
        satellite_count: { type: integer, description: This and the following are only in the fleet's totals. }
        oldest_open_time: { type: [string, "null"], description: When the oldest listed file that is still on board was accepted. }
    FleetState:
      description: A file is missing if its satellite's spool no longer has it, and lost once an operator has declared that.
      anyOf: [{ $ref: "#/components/schemas/State" }, { enum: [missing, lost] }]
    Progress:
      type: object
      properties:
        tenant: { type: string }
        id: { type: string }
        kind: { enum: [file, product] }
        state: { type: string, description: "The file's, or for a product: open, completed or incomplete." }
        file_count: { type: integer }
        released_count: { type: integer }
        size_bytes: { type: integer, description: Of the files that are known. }
        sent_bytes: { type: integer }
        estimated_time: { type: [string, "null"], format: date-time, description: "Of the last release. Null for a file that is not queued or sending, or whose satellite is silent or has no share." }
        files:
          type: array
          description: Up to 1000, the released ones last.
          items:
            type: object
            properties:
              file_id: { type: string }
              name: { type: string }
              satellite: { type: string }
              state: { enum: [queued, sending, paused, cancelling, conflict, failed, missing, released, cancelled, evicted, expired, lost] }
              size_bytes: { type: integer }
              sent_bytes: { type: integer }
              accepted_time: { type: [string, "null"], format: date-time }
              deadline: { type: [string, "null"], format: date-time }
              finished_time: { type: [string, "null"], format: date-time }
              report_time: { type: [string, "null"], format: date-time, description: "As of when the state and sent_bytes of an open file hold." }
              estimated_time: { type: [string, "null"], format: date-time }
    FleetTransfer:
      type: object
      description: The fields after the first two are those of Transfer.
      properties:
        product: { type: [string, "null"] }
        node: { type: string }
        age_s: { type: number }
        tenant: { type: string }
        file_id: { type: string }
        name: { type: string }
        priority: { $ref: "#/components/schemas/Priority" }
        state: { $ref: "#/components/schemas/FleetState" }
        wait_reason: { type: [string, "null"] }
        size_bytes: { type: integer }
        sent_bytes: { type: integer }
        confirmed_bytes: { type: integer }
        accepted_time: { type: string, format: date-time }
        deadline: { type: [string, "null"], format: date-time }
        is_late: { type: boolean, description: The deadline passed before the release. A list judges by the receipt. }
        failure_reason: { type: [string, "null"] }
    Rollout:
      type: object
      properties:
        id: { type: string }
        description: { type: string }
        signer: { type: string }
        issue_time: { type: string, format: date-time }
        state: { enum: [running, succeeded, stopped, failed], description: "A failed one has ended without a stop, but not every command has succeeded." }
        stop_reason: { type: [string, "null"] }
        canaries: { type: integer }
        max_active: { type: integer }
        max_failures: { type: integer }
        counts: { type: object, additionalProperties: { type: integer }, description: "The commands that are held, active, succeeded, failed, expired and withdrawn." }
        commands: { type: array, items: { $ref: "#/components/schemas/Command" } }
    Command:
      type: object
      properties:
        rollout_id: { type: [string, "null"] }
        is_held: { type: boolean, description: It waits until its rollout releases it. }
        is_canary: { type: boolean }
        is_confirmed: { type: boolean, description: "The command is durable in the catalog and in a store, and for a cancellation so is the ledger's decision." }
        ledger_outcome: { description: "That decision, once this ground node knows it. A product is always cancelled, although its earlier releases stay.", enum: [cancelled, released, null] }
        id: { type: string }
        node: { type: string }
        description: { type: string }
        signer: { type: string }
        state:
          description: The last four end the sending. An expired or withdrawn command becomes succeeded if a copy that had already left runs.
          enum: [waiting, running, succeeded, failed, expired, withdrawn]
        issue_time: { type: string, format: date-time }
        expiry_time: { type: string, format: date-time }
        finished_time: { type: [string, "null"], format: date-time }
        output: { type: [string, "null"] }
        error: { type: [object, "null"], properties: { code: { type: string }, message: { type: string } } }
        size_bytes: { type: [integer, "null"], description: Of an upload. }
        uploaded_bytes: { type: [integer, "null"], description: How far the satellite has requested an upload. }
        signed_reply: { type: [string, "null"], description: "The satellite's Reply, in hexadecimal. Lists omit it." }
    Transfer:
      type: object
      required: [tenant, file_id, name, priority, state, wait_reason, size_bytes, sent_bytes, confirmed_bytes, sha256,
                 manifest_hash, accepted_time, deadline, finished_time, failure_reason]
      properties:
        tenant: { type: string }
        file_id: { type: string }
        name: { type: string }
        priority: { $ref: "#/components/schemas/Priority" }
        state: { $ref: "#/components/schemas/State" }
        wait_reason:
          enum: [null, transmit_start, no_feedback, no_path, store_down, ground_silent, share, other_files, receipt]
        size_bytes: { type: integer }
        sent_bytes: { type: integer, description: Sent at least once. }
        confirmed_bytes: { type: integer, description: Reported by the ground. It can decrease. }
        sha256: { type: string, description: Of the contents. }
        manifest_hash: { type: string, description: The hash that the receipt signs. }
        accepted_time: { type: string, format: date-time }
        deadline: { type: [string, "null"], format: date-time }
        is_evictable: { type: boolean }
        expire: { type: [string, "null"], description: As the parameter of the submission. }
        finished_time: { type: [string, "null"], format: date-time }
        failure_reason: { type: [string, "null"] }
        product: { type: [string, "null"] }
        product_file_count: { type: integer, description: 0 for a file of no product. }
