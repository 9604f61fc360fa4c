version: v2
modules:
  - path: .
    excludes:
      - tools
lint:
  use:
    - STANDARD
  except:
    # SubmitBatch has the messages of SubmitStream.
    - RPC_REQUEST_RESPONSE_UNIQUE
    - RPC_REQUEST_STANDARD_NAME
    - RPC_RESPONSE_STANDARD_NAME
