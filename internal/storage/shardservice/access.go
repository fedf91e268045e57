package shardservice

import (
	"context"
	"slices"

	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
)

// AccessPolicy returns the key that verifies the tokens of a caller. The zero key admits the caller to every shard.
type AccessPolicy func(caller *rpc.Caller) storage.AccessKey

// SetAccessPolicy must precede the first call. Without a policy, no caller needs a token.
func (service *Service) SetAccessPolicy(policy AccessPolicy) { service.accessPolicy = policy }

// tokenVerifier checks the tokens of one call.
type tokenVerifier struct{ key storage.AccessKey }

func (service *Service) newTokenVerifier(handlerCtx context.Context) tokenVerifier {
	if service.accessPolicy == nil {
		return tokenVerifier{}
	}
	return tokenVerifier{service.accessPolicy(rpc.GetCaller(handlerCtx))}
}

func (verifier tokenVerifier) verifyShard(token storage.AccessToken, id shard.ID) error {
	if verifier.key != (storage.AccessKey{}) && token != verifier.key.DeriveToken(id.Volume) {
		return storage.ErrMissingToken.Errorf("the caller has been assigned no build of volume %s", id.Volume)
	}
	return nil
}

func (verifier tokenVerifier) verifyTerms(token storage.AccessToken, terms []storage.ShardTerm) error {
	for _, term := range terms {
		if err := verifier.verifyShard(token, term.Shard); err != nil {
			return err
		}
	}
	return nil
}

func (verifier tokenVerifier) verifyWrite(request storage.WriteRequest) error {
	for _, output := range request.Outputs {
		if err := verifier.verifyShard(request.Token, output.Shard); err != nil {
			return err
		}
		if err := verifier.verifyTerms(request.Token, output.LocalTerms); err != nil {
			return err
		}
	}
	return nil
}

// handleDerive verifies the locations on this node, which the builder accesses without a call. The other nodes verify
// their own.
func (service *Service) handleDerive(ctx context.Context, request storage.BatchRequest) (build.Report, error) {
	verifier := service.newTokenVerifier(ctx)
	for _, location := range slices.Concat(request.Sources, request.Targets) {
		if location.Peer.ID != service.self {
			continue
		}
		if err := verifier.verifyShard(location.Token, location.Shard); err != nil {
			return build.Report{}, err
		}
	}
	return service.builder.DeriveBatch(ctx, request)
}
