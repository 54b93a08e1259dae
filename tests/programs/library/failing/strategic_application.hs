import Control.Parallel.Strategies

main = print ((const True $| r0) (error "it is forced" :: Int))
